//go:build video

// Package browser drives headless Chromium in tests.
package browser

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// OpenTab starts a Chromium of its own with one tab, and returns the tab's context. An uncaught exception fails the test.
func OpenTab(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) context.Context {
	t.Helper()
	// A killed Chromium leaves directories in TMPDIR. The path of t.TempDir can be too long for the Unix socket in them.
	directory := harness.CreateDirectory(t)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.Env("TMPDIR="+directory), chromedp.UserDataDir(directory),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"), chromedp.WSURLReadTimeout(harness.WaitTimeout))
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
	})
	if err := chromedp.Do(ctx); err != nil {
		t.Fatalf("the browser tests need Chromium with H.264 and AAC: %v", err)
	}
	consoleContext, stopConsole := context.WithCancel(ctx)
	messages, stopped := chromedp.Console(consoleContext), make(chan struct{})
	go func() {
		defer close(stopped)
		for message, err := range messages {
			if err == nil && message.IsException() {
				t.Errorf("uncaught exception: %v", message)
			} else if err == nil && message.Source == "" {
				t.Logf("console: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		stopConsole()
		<-stopped
	})
	return ctx
}

// EvaluateScript returns the value of a JavaScript expression, awaited if it is a promise.
func EvaluateScript[T any](t *testing.T, tab context.Context, expression string) T {
	t.Helper()
	ctx, cancel := context.WithTimeout(tab, harness.WaitTimeout)
	defer cancel()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	if err != nil {
		t.Fatalf("evaluate %s: %v", expression, err)
	}
	return value
}
