// Package packaging_test tries the packaged files against the programs that read them.
package packaging_test

import (
	"debug/buildinfo"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"wattlease/internal/testutil/installed"
)

// run returns a command's standard output, and fails the test if it fails.
func run(t *testing.T, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), args[0], args[1:]...)
	var complaint strings.Builder
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", args, err, out, &complaint)
	}
	return strings.TrimSpace(string(out))
}

func write(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
		t.Fatal(err)
	}
}

// copyLib lays out the packages' files, but for the binary, under a new prefix.
func copyLib(t *testing.T) (prefix string) {
	t.Helper()
	prefix = t.TempDir()
	if err := os.CopyFS(filepath.Join(prefix, "lib"), os.DirFS("lib")); err != nil {
		t.Fatal(err)
	}
	return prefix
}

func install(t *testing.T) (prefix, binary string) {
	t.Helper()
	prefix = copyLib(t)
	binary = filepath.Join(prefix, "bin", "wattlease")
	run(t, "go", "build", "-o", binary, "wattlease/cmd/wattlease")
	return prefix, binary
}

// installGuard builds the guard beside the binary.
func installGuard(t *testing.T, binary string) string {
	t.Helper()
	run(t, "go", "build", "-o", binary+"-guard", "wattlease/cmd/wattlease-guard")
	return binary + "-guard"
}

func TestUnitsAreValidAndNameRealCommands(t *testing.T) {
	analyze := installed.Program(t, "systemd-analyze")
	prefix, binary := install(t)
	installGuard(t, binary)
	units, _ := filepath.Glob(filepath.Join(prefix, "lib/systemd/system/*"))
	if len(units) == 0 {
		t.Fatal("no units")
	}
	for _, unit := range units {
		content, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		if start := regexp.MustCompile(`ExecStart=wattlease (.*)`).FindSubmatch(content); start != nil {
			args := strings.Fields(strings.ReplaceAll(string(start[1]), "%i", "1"))
			// It must get as far as reading its cluster file.
			out, _ := exec.Command(binary, append(args, "--cluster", filepath.Join(prefix, "absent"))...).CombinedOutput()
			if !strings.Contains(string(out), "absent") {
				t.Errorf("%s: %s", unit, out)
			}
		}
		write(t, unit, strings.ReplaceAll(string(content), "ExecStart=wattlease", "ExecStart="+binary))
	}
	// A misspelt key is only a warning, so the output counts too.
	out, err := exec.Command(analyze, append([]string{"verify", "--man=no"}, units...)...).CombinedOutput()
	if err != nil || strings.Contains(string(out), "wattlease") {
		t.Errorf("systemd-analyze verify: %v\n%s", err, out)
	}
}

func TestHookSucceedsWhateverTheBinaryDoes(t *testing.T) {
	for name, script := range map[string]string{"is missing": "", "fails": "exit 1", "crashes": "kill -SEGV $$", "hangs": "exec sleep 3600"} {
		t.Run(name, func(t *testing.T) {
			prefix := copyLib(t)
			if err := os.Mkdir(filepath.Join(prefix, "bin"), 0o700); err != nil {
				t.Fatal(err)
			}
			if script != "" {
				write(t, filepath.Join(prefix, "bin", "wattlease"), "#!/bin/sh\n"+script+"\n")
			}
			run(t, "timeout", "30", "env", "-i", filepath.Join(prefix, "lib/wattlease/slurm-hook"))
		})
	}
}

func TestHookFindsTheBinaryWhenItIsCalledThroughALink(t *testing.T) {
	prefix, link := copyLib(t), filepath.Join(t.TempDir(), "50-wattlease")
	if err := errors.Join(os.Mkdir(filepath.Join(prefix, "bin"), 0o700), os.Symlink(filepath.Join(prefix, "lib/wattlease/slurm-hook"), link)); err != nil {
		t.Fatal(err)
	}
	write(t, filepath.Join(prefix, "bin", "wattlease"), "#!/bin/sh\n")
	// The shell's trace shows the call even if a busy machine lets the hook's deadline pass.
	if trace := run(t, "sh", "-c", `sh -x "$0" 2>&1`, link); !strings.Contains(trace, prefix+"/lib/wattlease/../../bin/wattlease") {
		t.Errorf("the hook does not call the binary of its package:\n%s", trace)
	}
}

func TestEveryModuleInTheBinariesHasItsLicence(t *testing.T) {
	prefix, binary := install(t)
	run(t, "./licences.sh", prefix)
	names := []string{"go", "uplot"}
	for _, path := range []string{binary, installGuard(t, binary)} {
		info, err := buildinfo.ReadFile(path)
		if err != nil || len(info.Deps) == 0 {
			t.Fatalf("%s lists no modules: %v", path, err)
		}
		for _, module := range info.Deps {
			names = append(names, module.Path)
		}
	}
	notice, err := os.ReadFile(filepath.Join(prefix, "github.com/NVIDIA/go-nvml/NOTICE.nvml.h"))
	if !strings.Contains(string(notice), "U.S. Government End Users Notice") {
		t.Errorf("the notice of NVIDIA's header is missing: %v", err)
	}
	for _, name := range names {
		if found, _ := filepath.Glob(filepath.Join(prefix, name, "[LC][IiO][CcP]*")); len(found) == 0 { // LICENSE, License or COPYING
			t.Errorf("%s has no licence", name)
		}
	}
}

func TestThePackagesVersionIsANumberBetweenReleasesToo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "CHANGELOG.md")
	for changelog, want := range map[string]string{
		"# Changes\n\n## 0.2.0 (June)\n\n## 0.1.0\n":          "0.2.0",
		"# Changes\n\n## Unreleased\n\n### New\n\n## 0.1.0\n": "0.1.0+dev",
	} {
		write(t, path, changelog)
		if got := run(t, "./version.sh", path); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
