package main

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
	"wattlease/internal/testutil/installed"
	"wattlease/internal/testutil/punctual"
)

// busyCluster is 3 roots, a manager and 64 nodes that all want more than the cap of 160 kW gives them.
type busyCluster struct {
	*site
	roots   []*program
	manager *program
}

func startBusyCluster(t *testing.T) *busyCluster {
	installed.Program(t, "chromium")
	c := &busyCluster{site: newSite(t, "n[01-64]", "160kW")}
	c.roots = c.createRoots()
	c.manager = c.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	c.start("node", "--name", "n[01-64]", "--listen", "127.0.0.1:0", "--devices", t.TempDir())
	return c
}

func (c *busyCluster) token(name, role string) string {
	return c.start("token", "create", name, "--role", role).await(`(?m)^(wl_\S+)\n`)[1]
}

func previewCap(tab *browsertest.Tab, kilowatts, reason string) {
	tab.Fill("#change-amount", kilowatts)
	tab.Fill("#change-reason", reason+kb.Enter)
}

// previewWithReadings asks again while the page says that nodes are silent, as it rightly does just after an election.
func previewWithReadings(t *testing.T, tab *browsertest.Tab, kilowatts, reason string) {
	eventually(t, "a preview has every node's reading", func() bool {
		previewCap(tab, kilowatts, reason)
		tab.See("#change-confirm", kilowatts+" kW")
		return !strings.Contains(browsertest.Eval[string](tab, `document.querySelector("#preview-note").innerText`), "silent")
	})
}

func TestOperatorLowersTheCapOnThePage(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	address := c.start("page", "--port", "0").await(`http://\S+`)[0]
	tab := browsertest.Open(t, address+"#token="+c.token("night-shift", api.RoleOperator))
	tab.See("#throttled", "64")
	tab.Await(`location.href === "` + address + `"`)
	tab.See("#plot .u-legend", "160.0 kW")
	tab.Fill("#subject", "n07"+kb.Enter)
	tab.See("#facts", "throttled")
	tab.See("#limits", "the cap")
	tab.Fill("#subject", "e001"+kb.Enter)
	tab.See("#facts", "Offer")
	tab.See("#limits", "64 nodes (n[01-64]): limited by the cap")

	tab.Click("#change-cap")
	previewCap(tab, "1,28", "heat")
	tab.See("#change-problem", "only digits and a decimal point")
	previewCap(tab, "50", "heat")
	tab.See("#change-problem", "floors")
	previewCap(tab, "1280", "heat")
	tab.See("#change-problem", "above the feed")
	previewWithReadings(t, tab, "128", "heat")
	tab.See("#change-confirm", "Set the cap to 128 kW")
	tab.See("#effects", "nodes with no announced job")

	c.start("cap", "set", "150kW", "--reason", "a pump").finish(0)
	c.token("late-shift", api.RoleViewer)
	tab.Click("#change-confirm")
	tab.See("#change-problem", "Refused, and nothing was changed")
	tab.See("#change-problem", `admin asked to set the cap to 150kW, because "a pump"`)
	tab.See("#cap", "150 kW")
	tab.See("#history", "refused")

	previewCap(tab, "128", "heat")
	tab.See("#change-confirm", "128 kW")
	c.token("visitor", api.RoleViewer) // which is no conflict
	c.manager.signal(syscall.SIGKILL)
	tab.Click("#change-confirm")
	tab.See("#progress", "The cap of 128 kW was saved")
	tab.See("#progress", "was enforced on every node")
	tab.See("#enforced", "128 kW")
	// A busy machine adds elections and returns to the history at any time.
	const newestRequest = `[...document.querySelectorAll("#history tr")].find(row => row.cells[1].innerText !== "` + api.TheCluster + `")`
	tab.Await(newestRequest + `.cells[1].innerText === "night-shift"`)
	tab.Await(newestRequest + `.innerText.includes("(was 150kW): “heat”")`)
	const newestFall = `#history tr[data-key*="fell"]`
	tab.See(newestFall, "of 64 nodes fell to their floors, as ")
	if punctual.Host() { // or some may have fallen before their manager was killed
		tab.See(newestFall, "64 of 64 nodes fell to their floors, as no manager answered for e001")
	}
	tab.See("#answering-note", "64 silent")
}

func TestOperatorLowersARacksLimitOnAPhone(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	c.start("circuit", "add", "row", "n[01-64]", "200kW").finish(0)
	c.start("circuit", "add", "rack1", "n[01-16]", "50kW").finish(0)
	c.start("job", "start", "7", "n[01-32]", "--name", "ocean-"+strings.Repeat("x", 80)).finish(0)
	tab := browsertest.Open(t, c.start("page", "--port", "0").await(`http://\S+`)[0]+"#token="+c.token("night-shift", api.RoleOperator))
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.Click(`#circuits [data-key="rack1"] button`)
	tab.See("#detail-name", "Circuit rack1")
	tab.Click("#change-limit")
	previewCap(tab, "10", "a hot breaker")
	tab.See("#change-problem", "the lowest limit that would fit is 19.2kW")
	previewWithReadings(t, tab, "24", "a hot breaker")
	tab.See("#preview-circuits", "its limit would bind")
	tab.See("#effects", "ocean")
	tab.Await(`["html", "dialog", "#preview-effects", "#circuits-section .scroll"].map(s => document.querySelector(s)).every(e => e.scrollWidth <= e.clientWidth)`)
	tab.Await(`document.querySelector("#change-confirm").getBoundingClientRect().bottom < innerHeight`)
	tab.Click("#change-confirm")
	tab.See("#progress", "The limit of 24 kW on rack1 was saved")
	tab.See("#progress", "was enforced on every node")
	tab.Await(`document.querySelector("#progress").getBoundingClientRect().top >= 0`)
	tab.See(`#circuits [data-key="rack1"]`, "binds")

	tab.Fill("#subject", "OCEAN"+kb.Enter)
	tab.See("#facts button", "ocean") // until then it is the circuit's
	tab.Click("#facts button")
	tab.See("#detail-name", "Job 7 ocean")
	tab.See("#limits", "16 nodes (n[01-16]): limited by circuit rack1")
}

func TestPageShowsAViewerMarkupAsText(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	token := c.token("visitor", api.RoleViewer)
	const markup = "<img src=x onerror=alert(1)></td><script>alert(2)</script>"
	c.start("job", "start", "<b>7</b>", "n[01-32]", "--name", markup+"\x1b[2J\u202e").finish(0)
	c.start("cap", "set", "150kW", "--reason", markup).finish(0)

	tab := browsertest.Open(t, c.start("page", "--port", "0").await(`http://\S+`)[0])
	tab.Fill("#token", "not-a-token"+kb.Enter)
	tab.See("#sign-in-problem", "unknown or revoked")
	tab.Fill("#token", token+kb.Enter)
	tab.See("#who", "visitor (viewer)")
	tab.See("#history", markup)
	tab.Click("#jobs button")
	tab.See("#detail-name", "Job <b>7</b> "+markup+`\u001b[2J\u202e`)
	if tab.Shown("#change-cap") || tab.Shown("main img, main b") {
		t.Error("the page shows a viewer the control for the cap, or has made elements of a user's text")
	}
	tab.Await(`(() => { try { document.createElement("p").innerHTML = "<b>" } catch { return true } })()`)

	c.start("token", "revoke", "visitor").finish(0)
	tab.See("#sign-in-problem", "unknown or revoked")
	tab.Await(`!document.body.textContent.includes("150 kW") && sessionStorage.length === 0`)
}

func TestPageOutlivesTheRootThatServedIt(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	token, leader := c.token("night-shift", api.RoleOperator), c.leader()
	tab := browsertest.Open(t, "https://"+c.addrs[leader]+"/#token="+token, chromedp.IgnoreCertErrors)
	tab.Click("#change-cap")
	previewCap(tab, "140", "heat")
	tab.See("#change-confirm", "140 kW")

	c.roots[leader].signal(os.Kill)
	tab.Click("#change-confirm")
	tab.See("#progress", "was enforced on every node")
	tab.See("#cap", "140 kW")
	tab.See("#roots", "missing")
	tab.See("#freshness", "Live")

	other := c.roots[(leader+1)%len(c.roots)]
	other.signal(syscall.SIGSTOP)
	defer other.signal(syscall.SIGCONT)
	tab.See("#stale", "No leading root answered")
	other.signal(syscall.SIGCONT)
	tab.See("#freshness", "Live")
}

func TestThePageShowsWhatAJobGot(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	c.start("job", "start", "7", "n[01-32]", "--name", "ocean", "--user", "ana", "--account", "<b>climate</b>").finish(0)
	tab := browsertest.Open(t, c.start("page", "--port", "0").await(`http://\S+`)[0]+"#token="+c.token("visitor", api.RoleViewer))
	tab.Fill("#subject", "7"+kb.Enter)
	tab.See("#facts", "by the cap")
	tab.See("#facts", "<b>climate</b>")
	c.start("job", "end", "7").finish(0)
	tab.See("#detail-name", "Job 7 ocean, which has ended")
	tab.See("#limits", "throttled for")
	tab.Do(chromedp.Focus(chromedp.CSS("#usage-by")))
	tab.Press(kb.ArrowDown) // to "by user"
	tab.See("#usage", "ana")
	tab.Fill("#history-who", "the cluster")
	tab.Await(`[...document.querySelectorAll("#history tr")].every(row => row.cells[1].innerText === "the cluster")`)
	tab.See("#history", "was elected")
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.Await(`document.documentElement.scrollWidth <= 360`)
}
