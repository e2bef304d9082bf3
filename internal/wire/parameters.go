package wire

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
)

// CheckParameters returns an error unless query has only the parameters names, each at most once. Every request that
// changes state needs it: an ignored parameter would give the request another effect than its sender intended.
func CheckParameters(query url.Values, names ...string) error {
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(names, name) {
			return fmt.Errorf("parameter %.40q is unknown; this request takes only %s", name, strings.Join(names, ", "))
		} else if count := len(query[name]); count > 1 {
			return fmt.Errorf("parameter %s is given %d times, expected once", name, count)
		}
	}
	return nil
}
