// Package browsertest drives a real Chromium, for the tests of pages.
package browsertest

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"wattlease/internal/testutil/installed"
	"wattlease/internal/testutil/poll"
)

// Tab is the one tab of a browser of its own.
type Tab struct {
	t   *testing.T
	ctx context.Context
}

// Open starts a browser that lasts as long as the test. The test fails if a page
// throws an exception or breaks its content security policy.
func Open(t *testing.T, address string, options ...chromedp.ExecAllocatorOption) *Tab {
	t.Helper()
	options = append(append(chromedp.DefaultExecAllocatorOptions[:], options...),
		chromedp.ExecPath(installed.Program(t, "chromium")), chromedp.WindowSize(1400, 1400), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.WSURLReadTimeout(poll.Patience))
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	messages, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for m, err := range messages {
			if err == nil && (m.Exception != nil || strings.Contains(m.Text, "Content Security Policy")) {
				t.Errorf("the page's console says: %s", m.Text)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		stop()
		<-read
	})
	tab := &Tab{t, ctx}
	tab.Do(chromedp.Navigate(address))
	return tab
}

// Do runs steps, and ends the test if one fails.
func (tab *Tab) Do(steps ...chromedp.Action[chromedp.Void]) {
	tab.t.Helper()
	run(tab, chromedp.Steps(steps...))
}

// Eval returns the value of a script.
func Eval[T any](tab *Tab, script string) T {
	tab.t.Helper()
	return run(tab, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
}

func run[T any](tab *Tab, action chromedp.Action[T]) T {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, poll.Patience)
	defer cancel()
	value, err := chromedp.Run(ctx, action)
	if err != nil {
		tab.t.Fatal(err)
	}
	return value
}

// Await returns once a script is true. It outlasts reloads.
func (tab *Tab) Await(script string) {
	tab.t.Helper()
	if !poll.Until(func() bool {
		holds, err := chromedp.Run(tab.ctx, chromedp.Evaluate[bool]("Boolean("+script+")"))
		return err == nil && holds
	}) {
		tab.t.Fatalf("never true: %s\nthe page says:\n%s", script, Eval[string](tab, "document.body.innerText"))
	}
}

// See returns once the element that a selector finds is shown and holds text, in any case.
func (tab *Tab) See(selector, text string) {
	tab.t.Helper()
	tab.Await(fmt.Sprintf("(e => e?.checkVisibility() && e.innerText.toLowerCase().includes(%q))(document.querySelector(%q))",
		strings.ToLower(text), selector))
}

// Shown reports whether a selector finds an element that is shown.
func (tab *Tab) Shown(selector string) bool {
	tab.t.Helper()
	return Eval[bool](tab, fmt.Sprintf("document.querySelector(%q)?.checkVisibility() ?? false", selector))
}

// Click clicks an element, once a pointer could: it is shown and enabled, and nothing covers its middle.
// That is one step in the page, since an answer that came between aiming and pressing could move the element.
func (tab *Tab) Click(selector string) {
	tab.t.Helper()
	tab.Await(fmt.Sprintf(`(e => {
		e.scrollIntoViewIfNeeded();
		const box = e.getClientRects()[0];
		if (e.matches(":disabled") || !e.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2))) return false;
		e.focus();
		e.click();
		return true;
	})(document.querySelector(%q))`, selector))
}

// Press types keys into whatever has the focus.
func (tab *Tab) Press(keys string) {
	tab.t.Helper()
	tab.Do(chromedp.KeyEvent(keys))
}

// Fill types over a field's text.
func (tab *Tab) Fill(selector, keys string) {
	tab.t.Helper()
	tab.Await(fmt.Sprintf("(e => (e.focus(), e.select(), document.activeElement === e))(document.querySelector(%q))", selector))
	tab.Press(keys)
}
