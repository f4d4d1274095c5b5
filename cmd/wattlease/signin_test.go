package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/config/cluster"
	"wattlease/internal/testutil/browsertest"
	"wattlease/internal/testutil/installed"
)

const exitDenied = 6

// startProvider runs npm's oidc-provider, and has the roots trust it as some client.
func (s *site) startProvider(client string) *program {
	node := installed.Program(s.t, "node")
	if _, err := os.Stat("../../tools/node_modules/oidc-provider"); err != nil && os.Getenv("CI") == "" {
		s.t.Skip("this needs `npm ci` in tools")
	}
	provider := startBinary(s.t, node, "../../tools/provider.mjs")
	s.writeSignIn(provider.await(`issuer: \S+\n`)[0] + client)
	return provider
}

func (s *site) writeSignIn(lines string) {
	must(0, os.WriteFile(must(cluster.Load(s.dir)).SignInFile(), []byte(lines+"\nname_claim: preferred_username\noperator: [operators]\nresearcher: [researchers]\n"), 0o600))
}

// approve goes through the provider's pages in a browser of its own, which is kept from fetching their fonts.
func approve(t *testing.T, address, code, login string) {
	tab := browsertest.Open(t, address, chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	tab.See("code", code)
	tab.Click("button[autofocus]")
	tab.Fill("[name=login]", login)
	tab.Fill("[name=password]", "any"+kb.Enter)
	tab.See("h1", "Authorize")
	tab.Click("button[autofocus]")
	tab.See("h1", "Success")
}

func (s *site) login(login string) *program {
	command := s.start("login")
	asked := command.await(`open (\S+) in a browser, and approve the code (\S+)\n`)
	approve(s.t, asked[1], asked[2], login)
	return command
}

func TestSigningInOnTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	config := must(cluster.Load(c.dir))
	c.run(exitRefused, words("login"), "sign-in is not set up")
	provider := c.startProvider("client_id: confidential\nclient_secret: a secret+with/signs")
	if said := c.login("eve-visitors").finish(exitDenied); !strings.Contains(said, "eve is in no group") {
		t.Errorf("login said %q", said)
	}
	c.login("ana-operators").finish(0)
	c.run(0, words("token", "whoami"), `user:ana +operator`)
	c.run(exitDenied, words("token", "list"), "user:ana has the role operator")

	provider.signal(syscall.SIGKILL)
	c.roots[c.leader()].signal(syscall.SIGKILL)
	c.run(exitRefused, words("login"), "the provider does not answer")
	c.run(0, words("cap", "set", "150kW", "--reason", "heat"))
	c.run(0, words("history", "--token-file", config.AdminTokenFile()), `user:ana .*150kW`)

	copied := filepath.Join(t.TempDir(), "copy")
	must(0, cluster.WriteToken(copied, must(cluster.ReadToken(must(config.SessionFile())))))
	c.run(0, words("logout", "--token-file", copied), "signed out")
	c.run(exitDenied, words("cap"), "the session was ended") // its own file is still there
	c.run(0, words("logout"), "signed out")
	c.run(exitDenied, words("cap", "--token-file", copied), "the session was ended")
	c.run(0, words("token", "whoami"), `admin +admin`)
	c.run(0, words("logout"), "not signed in")
}

func signInOnThePage(t *testing.T, tab *browsertest.Tab, login string) {
	tab.Click("#provider-start")
	tab.See("#user-code", "-")
	approve(t, browsertest.Eval[string](tab, `document.querySelector("#provider-link").href`), browsertest.Eval[string](tab, `document.querySelector("#user-code").innerText`), login)
}

func TestSigningInOnThePage(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	c.startProvider("client_id: wattlease")
	c.run(0, words("job", "start", "1", "n[01-16]", "--name", "folding", "--user", "ben"))
	c.run(0, words("job", "start", "2", "n[17-32]", "--name", "secret", "--user", "cleo"))
	tab := browsertest.Open(t, c.start("page", "--port", "0").await(`http://\S+`)[0])

	signInOnThePage(t, tab, "ben-researchers")
	tab.See("#who", "user:ben (researcher)")
	tab.See("#jobs", "folding")
	tab.Fill("#subject", "1"+kb.Enter)
	tab.See("#limits", "limited by the cap")
	tab.Fill("#subject", "2"+kb.Enter)
	tab.See("#limits", `ben has no job "2"`)
	tab.Click("#runs-form button")
	tab.See("#runs", "folding")
	tab.See("#freshness", "Live")
	if page := browsertest.Eval[string](tab, "document.body.textContent"); strings.Contains(page, "secret") || strings.Contains(page, "cleo") || tab.Shown("#cap") {
		t.Errorf("a researcher's page has more than its own jobs:\n%s", page)
	}
	copied := filepath.Join(t.TempDir(), "copy")
	must(0, cluster.WriteToken(copied, browsertest.Eval[string](tab, `sessionStorage.getItem("token")`)))
	tab.Click("#sign-out")
	tab.See("#provider", "Sign in")
	c.run(exitDenied, words("job", "list", "--token-file", copied), "the session was ended")

	signInOnThePage(t, tab, "ana-operators")
	tab.See("#jobs", "secret")
	tab.Click("#change-cap")
	previewCap(tab, "150", "heat")
	tab.Click("#change-confirm")
	tab.See("#history", "user:ana")
	c.run(0, words("token", "revoke", "user:ana"))
	tab.See("#sign-in-problem", "the session was ended")
}
