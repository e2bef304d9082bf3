package delivery

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

// checkTemplate requires that a connection with a template parses every block as one without does.
func checkTemplate(t *rapid.T) {
	newFramer := func() *http2Framer {
		return newVirtualRelay(t, nil).addSocket(true).connection.framer.(*http2Framer)
	}
	framer, reference := newFramer(), newFramer()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	paths := []string{"/a", "/b?" + strings.Repeat("Z", 124), "/" + strings.Repeat("0", 400), "/~~~~", "no slash"}
	for _, ticket := range []string{"Zm9v-1_b", "Zm9v-1_c", strings.Repeat("a0", 100)} {
		for _, name := range []string{"0/1.m4s", "1/live.m3u8?_HLS_msn=7", "steering.json", "0/a b"} {
			paths = append(paths, "/v1/streams/star/hls/"+ticket+"/"+name)
		}
	}
	agents := []string{"usual", "usual", "usual", "usual", "other", "in\nvalid", strings.Repeat("x", 4000)}
	for range 30 {
		block.Reset()
		for _, field := range []Field{
			{":method", "GET"}, {":scheme", "https"}, {":path", rapid.SampledFrom(paths).Draw(t, "path")},
			{"user-agent", rapid.SampledFrom(agents).Draw(t, "agent")}, {"accept-encoding", "gzip"},
		} {
			isPath := field.Name == ":path"
			encoder.WriteField(hpack.HeaderField{Name: field.Name, Value: field.Value, Sensitive: isPath})
		}
		data := block.Bytes()
		if rapid.IntRange(0, 20).Draw(t, "fault") == 7 {
			data[rapid.IntRange(0, len(data)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "byte")
		}
		reference.template = requestTemplate{}
		expected, expectedErr := reference.decodeBlock(data)
		actual, err := framer.decodeBlock(data)
		if err != expectedErr {
			t.Fatalf("the error is %v, expected %v", err, expectedErr)
		} else if err != nil {
			return
		}
		isSame := reflect.DeepEqual(actual.Request, expected.Request)
		if !isSame || actual.isValidRequest() != expected.isValidRequest() {
			t.Fatalf("the head is %+v, expected %+v", actual, expected)
		}
	}
}

func TestTemplateChangesNoRequest(t *testing.T) { rapid.Check(t, checkTemplate) }

func TestPlayersRequestsUseTheTemplate(t *testing.T) {
	r := newVirtualRelay(t, nil)
	c := r.addHTTP2Client(0)
	targets := []string{"/first", "/second", "/third/" + strings.Repeat("session", 30)}
	for _, target := range targets {
		c.writeRequest(target, true)
	}
	c.exchangeFrames()
	isSame := func(x *Exchange, target string) bool { return x.Target == target && x.Host == "test" }
	if !r.head.isChecked || !slices.EqualFunc(r.pending, targets, isSame) {
		t.Errorf("isChecked is %v, and the last request is %+v", r.head.isChecked, r.head.Request)
	}
}

func TestCMCDFieldIsNoticedWithAndWithoutTheTemplate(t *testing.T) {
	for name, expected := range map[string]bool{"cmcd-session": true, "accept": false} {
		framer := newVirtualRelay(t, nil).addSocket(true).connection.framer.(*http2Framer)
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for index := range 3 {
			block.Reset()
			for _, field := range []Field{{":method", "GET"}, {":scheme", "https"}, {":path", "/a"}, {name, "value"}} {
				isPath := field.Name == ":path"
				encoder.WriteField(hpack.HeaderField{Name: field.Name, Value: field.Value, Sensitive: isPath})
			}
			if head, err := framer.decodeBlock(block.Bytes()); err != nil || head.MayHaveCMCD() != expected {
				t.Errorf("request %d with %s is %+v, %v, expected MayHaveCMCD %v", index, name, head, err, expected)
			}
		}
	}
}
