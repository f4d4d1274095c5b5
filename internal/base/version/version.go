// Package version says which build of wattlease this is.
package version

import (
	"runtime/debug"
	"sync"
)

// maxLength is what a heartbeat has room for.
const maxLength = 63

// release is set by packaging/build.sh.
var release string

// String returns a release with its commit, such as 0.2.0+1a2b3c4, or development+1a2b3c4 for a build from a clone.
var String = sync.OnceValue(func() string {
	if release != "" {
		return release[:min(len(release), maxLength)]
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return ofClone(info.Settings)
	}
	return ofClone(nil)
})

func ofClone(settings []debug.BuildSetting) string {
	var commit, dirty string
	for _, s := range settings {
		switch {
		case s.Key == "vcs.revision":
			commit = "+" + s.Value[:min(len(s.Value), 7)]
		case s.Key == "vcs.modified" && s.Value == "true":
			dirty = "-dirty"
		}
	}
	return "development" + commit + dirty
}
