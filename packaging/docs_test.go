package packaging_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestEveryLinkInThePackagedManualLeadsToAPackagedFile(t *testing.T) {
	dir := t.TempDir()
	run(t, "./docs.sh", dir)
	pages, _ := filepath.Glob(dir + "/*.md")
	nested, _ := filepath.Glob(dir + "/*/*.md")
	for _, page := range append(append(pages, nested...), dir+"/README.md") {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, link := range regexp.MustCompile(`\]\(([^):#]+)[#)]`).FindAllSubmatch(text, -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), string(link[1]))); err != nil {
				t.Errorf("%s links to %s, which docs.sh does not copy", filepath.Base(page), link[1])
			}
		}
	}
}
