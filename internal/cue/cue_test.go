package cue

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"
)

func TestCompactAcceptsOnlySmallObjects(t *testing.T) {
	largest := `{"a":"` + strings.Repeat("x", MaxSize-8) + `"}`
	for input, expected := range map[string]string{
		"\uFEFF{ \"title\":\r\n \"<b> & é\" }\n": `{"title":"<b> & é"}`,
		"  " + largest:                  largest,
		largest[:6] + "x" + largest[6:]: "",
		"[1]":                           "", "": "", "{} {}": "", "{\"a\":\"\xff\"}": "",
	} {
		if actual, err := Compact([]byte(input)); actual != expected || (err == nil) != (expected != "") {
			t.Errorf("%.40q: got %.40q and error %v, expected %.40q", input, actual, err, expected)
		}
	}
}

func FuzzCompact(f *testing.F) {
	f.Add([]byte(`{"a": [1, "b"]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		text, err := Compact(data)
		if err == nil && (len(text) > MaxSize || json.Unmarshal([]byte(text), new(map[string]json.RawMessage)) != nil) {
			t.Fatalf("%q gave %q", data, text)
		}
	})
}

func TestIssuerLimitsRateAndItsSuccessorContinuesIDs(t *testing.T) {
	now, issuer, lastID := time.Unix(1_800_000_000, 0), NewIssuer(SourceDirectory), uint32(0)
	requireNext := func(issuer *Issuer) {
		t.Helper()
		issued, err := issuer.Issue(now, "{}")
		if err != nil || !IsAfter(issued.ID, lastID) || Source(issued.ID&1) != SourceDirectory {
			t.Fatalf("got ID %d and error %v after ID %d", issued.ID, err, lastID)
		}
		lastID = issued.ID
	}
	for range Burst {
		requireNext(issuer)
	}
	if _, err := issuer.Issue(now, "{}"); !errors.Is(err, ErrTooFrequent) {
		t.Fatalf("got error %v beyond the burst", err)
	}
	now = now.Add(Interval)
	requireNext(issuer)
	now = now.Add(Interval)
	requireNext(NewIssuer(SourceDirectory))
}
