// Package plot holds the scripts and styles that the live page and the report of
// a run share. uplot/ is uPlot as published on npm; tools/package.json pins its
// version and checks the copy.
package plot

import "embed"

// Files are served as they are, or written into a page.
//
//go:embed *.js *.css uplot
var Files embed.FS
