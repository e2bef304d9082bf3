package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

func TestRepeatedEventsDoNotDisplaceSingleOne(t *testing.T) {
	var store EventStore
	store.Add("shop", admin.Event{Message: "input lost"})
	for index := range 200 {
		store.Add("shop", admin.Event{Time: time.Unix(int64(index), 0), Message: fmt.Sprint("refusal ", index%5)})
	}
	if events := store.List("shop"); events[len(events)-1].Message != "input lost" {
		t.Errorf("the oldest event is %+v, expected the loss of input", events[len(events)-1])
	}
}
