package table

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
)

func readAll(r io.Reader, assumed ...string) (rows []string, err error) {
	t, err := Open(r, func(h Header) bool { return h.Column("name") >= 0 && h.Column("nodes") >= 0 }, assumed...)
	if err != nil {
		return nil, err
	}
	err = t.Rows(func(cells []string) error {
		rows = append(rows, fmt.Sprintf("%s=%s", cells[t.Column("name")], cells[t.Column("nodes")]))
		return nil
	})
	return rows, err
}

func TestTablesAsPeopleSaveThem(t *testing.T) {
	want := []string{"a=n[1,3,5]", "b=n2"}
	for form, content := range map[string]string{
		"quotes":              "name,nodes\na,\"n[1,3,5]\"\nb,n2\n",
		"CRLF and a mark":     "\ufeffName;Nodes\r\na;n[1,3,5]\r\nb;n2",
		"CR":                  "nodes\tname\rn[1,3,5]\ta\rn2\tb\r",
		"spaces":              "name  nodes\n  a   n[1,3,5]\nb \"n2\" \n",
		"no header":           "# racks\na;n[1,3,5]\nb;n2\n",
		"a title":             "Racks, by name, nodes\n\nname;nodes\na;n[1,3,5]\nb;n2\n",
		"a title in words":    "name and nodes\nname;nodes\na;n[1,3,5]\nb;n2\n",
		"a header in comment": "# name;nodes\na;n[1,3,5]\nb;n2\n",
		"empty cells":         ";name;nodes;;\n;;;;\n;a;n[1,3,5];;\n\n;b;n2\n",
		"two exports joined":  "name|nodes\na|n[1,3,5]|\nname|nodes\nb|n2\n",
		"a quote in a name":   "name|note|nodes\na|\"x|n[1,3,5]\nb|y\"|n2\n",
		"inches":              "name;note;nodes\na;19\" rack;n[1,3,5]\nb;;n2\n",
		"a cell of two lines": "name;note;nodes\na;\"one\r\n\"\"two\"\"\";n[1,3,5]\nb;;n2\n",
	} {
		if got, err := readAll(strings.NewReader(content), "name", "nodes"); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %q, %v", form, got, err)
		}
	}
}

func TestRefusalsNameTheLine(t *testing.T) {
	for content, cause := range map[string]string{
		"name,nodes\r\n\r\na\r\n":                               "line 3: the row has 1 fields, not 2",
		"name,nodes\na,n[1,3]\n":                                "line 2: the row has 3 fields, not 2: put text that contains ',' in quotes",
		"name,nodes\na,\"n1\nb,n2\n":                            "line 2: a cell opens a quote",
		"name,nodes\na,\"n1\nb,\"n2\n":                          "line 2: a cell opens a quote",
		"name,nodes,note\na,n1,\"\nb,n2,\"\n":                   "line 2: a quote that closes on line 3",
		"name;note;nodes\na;\"old;n1\nb;;n2\nc;19\";n3\n":       "line 2: a quote that closes on line 4",
		"name,nodes,note,by\na,n1,\",\"Al\"\nb,n2,\",\"Cy\"\n":  "line 2: ",
		"name,nodes,note,by\na,n1,\",Al\nb,n2,\",\"Cy Lee\"\n":  "line 2: a quote that closes on line 3",
		"name,nodes\na,\"n\n1\"\nb\n":                           "line 4:",
		"name,nodes\n" + strings.Repeat("a,b\r\n", 5e4) + "c\n": "line 50002:",
		"name,nodes\n" + strings.Repeat("a", 5<<20):             "line 2 is longer than 4 MiB",
	} {
		if _, err := readAll(strings.NewReader(content)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.40q: got %v, want %q", content, err, cause)
		}
	}
	if _, err := readAll(strings.NewReader("a,n1\n")); !errors.Is(err, ErrNoHeader) {
		t.Errorf("with no header: %v", err)
	}
}

func FuzzRowsHaveTheHeadersWidth(f *testing.F) {
	f.Add("name;note;nodes\na;\"one\n\"\"two\"\"\";n[1,3,5]\nb;;n2\n")
	f.Fuzz(func(t *testing.T, content string) {
		table, err := Open(strings.NewReader(content), func(h Header) bool { return h.Column("name") >= 0 }, "name", "nodes")
		if err != nil {
			return
		}
		_ = table.Rows(func(cells []string) error {
			if len(cells) != len(table.Names) {
				t.Errorf("%q under %q", cells, table.Names)
			}
			return nil
		})
	})
}
