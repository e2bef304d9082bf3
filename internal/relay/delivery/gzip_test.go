package delivery

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestGzipStoresTheEndOfABody(t *testing.T) {
	const textSize = 3000
	for _, storedSize := range []int{0, 1, math.MaxUint16, math.MaxUint16 + 1} {
		data := append(bytes.Repeat([]byte("#"), textSize), newBody(storedSize)...)
		encoded := encodeGzip(data, storedSize)
		reader, err := gzip.NewReader(bytes.NewReader(encoded))
		testutil.RequireNoError(t, err)
		decoded, err := io.ReadAll(reader)
		if err != nil || !bytes.Equal(decoded, data) || len(encoded) > storedSize+textSize/10 {
			t.Errorf("with %d stored bytes, %d bytes became %d, with error %v",
				storedSize, len(encoded), len(decoded), err)
		}
	}
}
