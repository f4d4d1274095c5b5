package plot

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"html/template"
	"regexp"

	"github.com/google/renameio/v2"

	"wattlease/internal/base/text"
)

// Inlined is the scripts and styles of a page that needs no other file, and a policy that allows only them.
type Inlined struct {
	Policy        string
	Style         template.CSS
	UPlot, Script template.JS
}

var importLine = regexp.MustCompile(`(?m)^import .*$`)

// Inline adds a page's own script and style to the shared ones. The modules become one, in
// the order of their imports, since a browser loads no module from a file.
func Inline(script, style string) (in Inlined) {
	read := func(names ...string) (all string) {
		for _, name := range names {
			data, _ := Files.ReadFile(name) // it is embedded
			all += string(data)
		}
		return all
	}
	in.UPlot = template.JS("/*\n" + read("uplot/LICENSE") + "*/\n" + read("uplot/uPlot.iife.min.js"))
	in.Script = template.JS(importLine.ReplaceAllString(read("format.js", "plot.js")+script, ""))
	in.Style = template.CSS(read("uplot/uPlot.min.css", "theme.css") + style)
	in.Policy = fmt.Sprintf("default-src 'none'; base-uri 'none'; script-src %s %s; style-src %s", hash(in.UPlot), hash(in.Script), hash(in.Style))
	return in
}

func hash[T ~string](content T) string {
	sum := sha256.Sum256([]byte(content))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// WritePage fills in a template, which may call printable, and saves the result whole or not at all.
func WritePage(path, markup string, data any) error {
	t, err := template.New("page").Funcs(template.FuncMap{"printable": text.Printable}).Parse(markup)
	if err != nil {
		return err
	}
	var out bytes.Buffer
	if err := t.Execute(&out, data); err != nil {
		return err
	}
	return renameio.WriteFile(path, out.Bytes(), 0o644)
}
