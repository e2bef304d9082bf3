package h2client

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzCopiedFieldsEqualEncodedOnes(f *testing.F) {
	f.Add("/v1/streams/star/1/live.m3u8?_HLS_msn=5", uint32(4096))
	f.Add("/"+strings.Repeat("a", 300), uint32(0))
	f.Add(strings.Repeat("~", maxShortLength), uint32(300))
	f.Fuzz(func(t *testing.T, target string, tableSize uint32) {
		copying, reference := newRequestEncoder("relay.test"), newRequestEncoder("relay.test")
		for index := range 8 {
			if index == 4 {
				if copying.beforePath == nil {
					t.Fatal("the fields are not copied after 4 requests")
				}
				copying.setTableSize(tableSize)
				reference.setTableSize(tableSize)
			}
			reference.beforePath = nil
			actual, expected := copying.encodeRequest(target), reference.encodeRequest(target)
			if !bytes.Equal(actual, expected) {
				t.Fatalf("request %d is %x, expected %x", index, actual, expected)
			}
		}
	})
}
