package apiserver_test

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/testutil/clustertest"
)

//go:generate go test -run TestTheManualsList -rewrite

var rewrite = flag.Bool("rewrite", false, "write the manual's lists of calls, warnings and causes")

const rewriteCommand = "go generate ./internal/operator/apiserver"

// checkPage compares a page of the reference with its text, or writes it.
func checkPage(t *testing.T, name, text string) {
	file := "../../../docs/reference/" + name
	text = "<!-- Made by `" + rewriteCommand + "`. -->\n" + text
	if *rewrite {
		if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if old, err := os.ReadFile(file); err != nil || string(old) != text {
		t.Errorf("docs/reference/%s is out of date: run `%s`", name, rewriteCommand)
	}
}

func TestTheManualsListOfWarningsIsCurrent(t *testing.T) {
	rows := map[string]string{}
	for _, w := range warning.All() {
		rows[w.Severity] += fmt.Sprintf("| `%s` | %s |\n", w.Code, w.Text)
	}
	const head = "\n\n| Code | Meaning |\n|---|---|\n"
	checkPage(t, "warnings.md", "# Warnings\n\n"+
		"The codes are stable, and are listed with the gravest first. In JSON, `nodes` has all the nodes that a warning is about. "+
		"One that follows from another has that one's code as `part_of`, and raises no alert of its own.\n\n"+
		"## Severity `page`: act now"+head+rows[api.SeverityPage]+"\n## Severity `ticket`: it can wait"+head+rows[api.SeverityTicket])
}

func TestTheManualsListOfCausesIsCurrent(t *testing.T) {
	codesOf := func(holder reflect.Type) []string {
		field, _ := holder.FieldByName("Code")
		return strings.Split(field.Tag.Get("enum"), ",")
	}
	ofWhy, ofRecords := codesOf(reflect.TypeFor[api.Limit]()), codesOf(reflect.TypeFor[api.Hold]())
	var listed []string
	var rows strings.Builder
	for _, c := range api.Causes {
		listed = append(listed, c.Code)
		mark := ""
		if slices.Contains(ofRecords, c.Code) {
			mark = " †"
		}
		fmt.Fprintf(&rows, "| `%s`%s | %s |\n", c.Code, mark, c.Meaning)
	}
	if !slices.Equal(listed, ofWhy) {
		t.Errorf("api.Causes has %v, and the schema has %v", listed, ofWhy)
	}
	checkPage(t, "causes.md", "# What limits a node\n\n"+
		"`wattlease why` gives each node one of these stable codes, and lists remedies as `advice`. Jobs' records use those marked †.\n\n"+
		"| Code | Meaning |\n|---|---|\n"+rows.String())
}

// schema and operation are the parts of OpenAPI that the list of calls shows.
type schema struct {
	Ref        string `json:"$ref"`
	Properties map[string]any
	Required   []string
}

type operation struct {
	Summary, Description string
	Parameters           []struct {
		Name, In string
		Required bool
	}
	RequestBody struct {
		Content map[string]struct{ Schema schema }
	}
}

// inputs lists the query's parameters and the body's fields, but for those that every change has.
func (op operation) inputs(schemas map[string]schema) string {
	body := schemas[path.Base(op.RequestBody.Content["application/json"].Schema.Ref)]
	var required, optional []string
	add := func(name string, isRequired bool) {
		if isRequired {
			required = append(required, "**`"+name+"`**")
		} else {
			optional = append(optional, "`"+name+"`")
		}
	}
	for _, p := range op.Parameters {
		if p.In == "query" {
			add(p.Name, p.Required)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(body.Properties)) {
		if !slices.Contains([]string{"reason", "if_revision", "dry_run", "request_id"}, name) {
			add(name, slices.Contains(body.Required, name))
		}
	}
	return strings.Join(append(required, optional...), ", ")
}

// leastRoles leaves out operators and admins, where a lesser role may make the call too.
func (op operation) leastRoles() string {
	list, needsToken := strings.CutPrefix(op.Description, "Roles: ")
	if !needsToken {
		return "no token"
	}
	roles := strings.Split(strings.TrimSuffix(list, "."), " or ")
	for _, implied := range []string{api.RoleAdmin, api.RoleOperator} {
		if len(roles) > 1 {
			roles = slices.DeleteFunc(roles, func(role string) bool { return role == implied })
		}
	}
	return strings.Join(roles, ", ")
}

func TestTheManualsListOfCallsIsCurrent(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		described := parse[struct {
			Paths      map[string]map[string]operation
			Components struct{ Schemas map[string]schema }
		}](r.want(1, r.AdminToken, "/openapi.json", "", http.StatusOK, ""))
		var text strings.Builder
		text.WriteString("# The API's calls\n\n[The API](api.md) says what all calls have in common, and `/openapi.json` describes each field. " +
			"Fields in bold are required. An operator may make a lesser role's calls, and an admin all.\n")
		for _, method := range []string{"get", "post"} {
			fmt.Fprintf(&text, "\n## %s\n\n| Path | Purpose | Input | Role |\n|---|---|---|---|\n", strings.ToUpper(method))
			for _, url := range slices.Sorted(maps.Keys(described.Paths)) {
				if op, found := described.Paths[url][method]; found {
					fmt.Fprintf(&text, "| `%s` | %s | %s | %s |\n", url, op.Summary, op.inputs(described.Components.Schemas), op.leastRoles())
				}
			}
		}
		checkPage(t, "calls.md", text.String())
	})
}
