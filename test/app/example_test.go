//go:build video

package app

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// findFreePort returns one that neither a local cluster nor the kernel gives out.
func findFreePort(t *testing.T) string {
	for port := 8080; port < 9000; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			listener.Close()
			return fmt.Sprint(port)
		}
	}
	t.Fatal("no port from 8080 to 8999 is free")
	return ""
}

// startExample runs the command of `make example`, requires play tokens, and returns the shop's URL.
func startExample(t *testing.T) string {
	makefile, err := os.ReadFile("../../Makefile")
	requireNoError(t, err)
	port := findFreePort(t)
	recipe := regexp.MustCompile(`(?m)^example:.*\n\tbin/vokalo (.*)`).FindSubmatch(makefile)[1]
	up := exec.Command(harness.GetBinary(),
		strings.Fields(strings.ReplaceAll(string(recipe), "$${PORT:-8080}", port))...)
	outputFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	up.Dir, up.Env, up.Stdout, up.Stderr = "../..", append(os.Environ(), "PORT="+port), outputFile, outputFile
	var output []byte
	requireNoError(t, up.Start())
	t.Cleanup(func() {
		up.Process.Signal(os.Interrupt)
		if err := up.Wait(); err != nil || t.Failed() {
			output, _ = os.ReadFile(outputFile.Name())
			t.Errorf("vokalo up ended with %v:\n%s", err, output)
		}
	})
	harness.WaitUntil(t, "the shop listens", func() bool {
		output, _ = os.ReadFile(outputFile.Name())
		return bytes.Contains(output, []byte("The shop is at"))
	})
	operatorFlags := strings.Fields(string(regexp.MustCompile(`--admin \S+ --keys \S+`).Find(output)))
	setPolicy := exec.Command(harness.GetBinary(),
		append(strings.Fields("policy set --playback token"), operatorFlags...)...)
	requireNoError(t, setPolicy.Run())
	return "http://localhost:" + port
}

// swipeUp drags the mouse over the picture.
func (p page) swipeUp() {
	click := []chromedp.MouseOption{chromedp.ButtonLeft, chromedp.ClickCount(1)}
	requireNoError(p.t, chromedp.Do(p.tab, chromedp.MouseEvent("mousePressed", phoneWidth/2, 500, click...)))
	requireNoError(p.t, chromedp.Do(p.tab, chromedp.MouseEvent("mouseReleased", phoneWidth/2, 200, click...)))
}

func TestExampleShop(t *testing.T) {
	t.Parallel()
	const title, product = `<img src=x onerror=alert(1)> Mugs & more`, `<b>Red mug</b>`
	const player, isPlaying = `(await import("/watch.js")).player`, `.getStats().watchedMs > 300`
	shopURL := startExample(t)
	seller, shopper := openPage(t, shopURL), openPage(t, shopURL)

	seller.clickElement(`$("#open-studio")`)
	runScript[chromedp.Void](seller, `$("#show-title").value = %q`, title)
	seller.clickElement(`$("#show-form button")`)
	seller.waitUntil(`$("#product-form").checkVisibility()`)
	runScript[chromedp.Void](seller, `$("#new-title").value = %q; $("#new-price").value = "$12"`, product)
	seller.saveScreenshot("studio")
	seller.clickElement(`$("#product-form button")`)

	shopper.waitUntil(`$$("#shows img").filter((image) => image.naturalWidth > 0).length === 4`)
	shopper.waitUntil(`$("#news").innerText.includes(%q)`, title+" went live")
	shopper.saveScreenshot("feed")
	// Without a thumbnail, a card shows the preview.
	runScript[chromedp.Void](shopper, `$("#shows img").onerror()`)
	shopper.waitUntil(`$("#shows video").readyState >= 2 || ($("#shows video").error && $("#shows img").onerror())`)

	shopper.clickElement(`$$(".card").find((card) => card.querySelector("strong").textContent === "clip")`)
	shopper.waitUntil(player + isPlaying)
	for swipeCount := 0; runScript[string](shopper, `return $("#viewer-title").textContent`) != title; swipeCount++ {
		if swipeCount == 3 {
			t.Fatal("three swipes have not reached the seller's show")
		}
		previous := runScript[string](shopper, "return %s.sessionId", player)
		shopper.swipeUp()
		shopper.waitUntil("%s.sessionId !== %q", player, previous)
	}
	shopper.waitUntil(`$("#product").checkVisibility() && $("#product-title").textContent === %q`, product)
	shopper.saveScreenshot("show")
	shopper.clickElement(`$("#buy")`)
	shopper.waitUntil(`$("#product-title").textContent === "Sold!"`)
	shopper.clickElement(`$("#close-viewer")`)

	shopper.waitUntil(`$("#clips img")?.naturalWidth > 0`)
	seller.clickElement(`$("#close-studio")`)
	shopper.clickElement(`$("#clips .card")`)
	shopper.waitUntil(player + isPlaying)
	runScript[chromedp.Void](shopper, `$("#video").playbackRate = 4`)
	shopper.waitUntil(`$("#product").checkVisibility() && $("#product-title").textContent === "Sold!"`)
	shopper.saveScreenshot("clip")
	shopper.clickElement(`$("#close-viewer")`)
	shopper.saveScreenshot("feed-with-clip")

	checkBackend(t, shopURL)
}

// checkBackend tries what a browser must not be able to do.
func checkBackend(t *testing.T, shopURL string) {
	created := sendRequest(t, http.MethodPost, shopURL+"/api/shows", `{"title": "x"}`)
	answers := string(created.body) + string(requireStatus(t, shopURL+"/api/feed", http.StatusOK).body)
	audiences := map[string]bool{}
	for _, match := range regexp.MustCompile(`eyJ[\w-]+\.([\w-]+)\.`).FindAllStringSubmatch(answers, -1) {
		claims, _ := base64.RawURLEncoding.DecodeString(match[1])
		audiences[string(regexp.MustCompile(`\w+\.v1`).Find(claims))] = true
	}
	if fmt.Sprint(audiences) != "map[clip.v1:true play.v1:true publish.v1:true]" {
		t.Errorf("a browser gets tokens for %v", audiences)
	}
	forgedSignature := fmt.Sprintf("t=%d,v1=%064d", time.Now().Unix(), 0)
	for _, test := range []struct {
		path, body     string
		expectedStatus int
	}{
		{"/hooks/vokalo", `{"events": []}`, http.StatusUnauthorized},
		{"/api/shows/clip/product", `{"sellerKey": "x", "title": "x", "price": "1"}`, http.StatusForbidden},
		{"/api/shows", `{"title": 7}`, http.StatusBadRequest},
		{"/api/shows", `{`, http.StatusBadRequest},
	} {
		got := sendRequest(t, http.MethodPost, shopURL+test.path, test.body, "Vokalo-Signature", forgedSignature)
		if got.StatusCode != test.expectedStatus {
			t.Errorf("%s with %s: got %s %s, expected %d", test.path, test.body, got.Status, got.body,
				test.expectedStatus)
		}
	}
}
