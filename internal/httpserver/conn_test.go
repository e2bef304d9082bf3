package httpserver

import "testing"

func TestFindLastRecord(t *testing.T) {
	const record = "\x17\x03\x03\x00\x02ab"
	for data, expected := range map[string]int{"": 0, record: 0, record + record + record: 14, record + "\x17": 0} {
		if offset := findLastRecord([]byte(data)); offset != expected {
			t.Errorf("the last record of %q is at %d, expected %d", data, offset, expected)
		}
	}
}
