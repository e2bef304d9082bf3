package auth

import "testing"

func TestResolveEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		ticket, present, known, expected uint32
		isCertain                        bool
	}{
		"no status":                {7, 0, 0, 0, false},
		"no epoch in the ticket":   {0, 7, 0, 0, false},
		"present":                  {100_101, 100_101, 34_565, 100_101, true},
		"just below":               {100_000, 100_101, 0, 100_000, true},
		"just above":               {131_080, 131_000, 0, 131_080, true},
		"known, before a restore":  {7, 100_101, 7, 7, true},
		"other, before a restore":  {6, 100_101, 7, 65_542, false},
		"after the first restore":  {100_101, 7, 0, 34_565, true},
		"after the second restore": {200_201, 100_101, 0, 69_129, false},
	} {
		epoch, isCertain := ResolveEpoch(uint16(test.ticket), test.present, test.known)
		if epoch != test.expected || isCertain != test.isCertain {
			t.Errorf("%s: got epoch %d and isCertain %t, expected %+v", name, epoch, isCertain, test)
		}
	}
}
