package bmc

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACollectionIsReadWholeOrNotAtAll(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/redfish/v1/circle" {
			fmt.Fprint(w, `{"Members":[],"Members@odata.nextLink":"/redfish/v1/circle"}`)
			return
		}
		fmt.Fprintf(w, `{"Members":[%s{"@odata.id":"/last"}]}`, strings.Repeat(`{"@odata.id":"/a"},`, 999))
	}))
	defer server.Close()
	password := filepath.Join(t.TempDir(), "password")
	if err := os.WriteFile(password, []byte("secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	f := finder{ctx: t.Context(), client: NewClient(Access{URL: server.URL, User: "u", PasswordFile: password, Basic: true}, "")}
	if paths := f.members("/redfish/v1/long"); len(paths) != 1000 || f.err != nil {
		t.Errorf("%d of 1000 members were read: %v", len(paths), f.err)
	}
	if f.members("/redfish/v1/circle"); f.err == nil {
		t.Error("a part of an endless collection passed for all of it")
	}
}
