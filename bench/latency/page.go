package main

import (
	"context"
	"embed"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/web/player"
)

//go:embed page.html page.js
var pageFiles embed.FS

// contender is a server with a player. page.js interprets player and source.
type contender struct{ name, player, source string }

// page is a Chromium of its own with one tab, since browsers throttle video in background tabs.
type page struct {
	contender
	ctx   context.Context
	close func()
}

// measurement is what page.js has seen since the previous one. Times are in seconds.
type measurement struct {
	Delays       []float64 // of each frame, from capture until it is on the screen
	BufferTimes  []float64 // of each frame, from when it was appended until it is on the screen
	StallCount   int       // "waiting" events, which seeks cause too
	LongestFrame float64   // the longest time for which one picture stayed
	FrozenTime   float64   // the sum of those times that exceed 0.3 s
	Duration     float64
	FirstPicture float64 // from the start of the player
}

const measurementHeader = " p50 s  p99 s  max s  buffered s  stalls  longest frame s  frames  frozen %  first picture s"

func (m measurement) String() string {
	return fmt.Sprintf("%6.3f %6.3f %6.3f %11.3f %7d %16.3f %7d %9.3f %16.3f",
		getQuantile(m.Delays, 0.5), getQuantile(m.Delays, 0.99), getQuantile(m.Delays, 1),
		getQuantile(m.BufferTimes, 0.5), m.StallCount, m.LongestFrame, len(m.Delays),
		100*m.FrozenTime/m.Duration, m.FirstPicture)
}

func getQuantile(values []float64, quantile float64) float64 {
	return slices.Sorted(slices.Values(values))[int(quantile*float64(len(values)-1))]
}

func servePages(moduleDirectory string) *httptest.Server {
	mux := http.NewServeMux()
	player.AddRoutes(mux)
	mux.Handle("/modules/", http.StripPrefix("/modules/", http.FileServer(http.Dir(moduleDirectory))))
	mux.Handle("/", http.FileServerFS(pageFiles))
	return httptest.NewServer(mux)
}

// openPage returns once c's player has shown a picture.
func openPage(ctx context.Context, parentDirectory, siteURL string, c contender) (*page, error) {
	directory, err := os.MkdirTemp(parentDirectory, "")
	if err != nil {
		return nil, err
	}
	allocator, stopBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.Env("TMPDIR="+directory),
		chromedp.UserDataDir(directory), chromedp.Flag("autoplay-policy", "no-user-gesture-required"), chromedp.WSURLReadTimeout(startTimeout),
		chromedp.IgnoreCertErrors)...)
	tab, _ := chromedp.NewContext(allocator) // it ends with allocator
	p := &page{contender: c, ctx: tab, close: stopBrowser}
	query := url.Values{"player": {c.player}, "source": {c.source}, "stream": {stream}}
	if err = chromedp.Do(tab, chromedp.Navigate(siteURL+"/page.html?"+query.Encode())); err == nil {
		_, err = evaluateScript[bool](p, "firstPicture")
	}
	if err != nil {
		p.close()
	}
	return p, err
}

func evaluateScript[T any](p *page, expression string) (T, error) {
	ctx, cancel := context.WithTimeout(p.ctx, startTimeout)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
}

// measurePages calls begin, if it is not nil, waits for duration, and returns each page's measurement since its previous one.
func measurePages(ctx context.Context, pages []*page, duration time.Duration, begin func() error) (measurements []measurement, err error) {
	if begin != nil {
		if err := begin(); err != nil {
			return nil, err
		}
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(duration):
	}
	for _, p := range pages {
		m, err := evaluateScript[measurement](p, "takeMeasurement()")
		if err == nil && len(m.Delays) == 0 {
			err = fmt.Errorf("no picture in %v", duration)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.name, err)
		}
		measurements = append(measurements, m)
	}
	return measurements, nil
}
