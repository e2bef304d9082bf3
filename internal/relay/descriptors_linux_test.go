package relay

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestDescriptorTableGrowsAheadOfItsUse(t *testing.T) {
	table, sizePattern := descriptorTable{size: descriptorTableSize}, regexp.MustCompile(`FDSize:\s*(\d+)`)
	table.reserveDescriptors(descriptorTableSize/2 + 1)
	testutil.WaitUntil(t, "the table has doubled", func() bool {
		status, err := os.ReadFile("/proc/self/status")
		testutil.RequireNoError(t, err)
		size, err := strconv.ParseFloat(string(sizePattern.FindSubmatch(status)[1]), 64)
		testutil.RequireNoError(t, err)
		return size >= min(2*descriptorTableSize, resource.GetDescriptorLimit())
	})
}
