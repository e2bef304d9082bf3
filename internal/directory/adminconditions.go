package directory

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// This file lets a change name the state that its sender saw. See "Conditions" in docs/reference/admin-api.md.

// These are the query parameters of the conditions.
const (
	epochCondition       = "if_epoch"
	incarnationCondition = "if_incarnation"
	digestCondition      = "if_digest"
)

// findConflict returns a state.ErrConflict if command would change another state than its sender saw.
// It needs server.mutex. A target that does not exist is left to command, which reports that.
func (t *term) findConflict(request *http.Request, command state.Command) error {
	query, id := request.URL.Query(), request.PathValue("id")
	compare := func(parameter, description, actual string) error {
		if expected := query.Get(parameter); query.Has(parameter) && expected != actual {
			return fmt.Errorf("%w: %s is now %s, but %s is %.40q; nothing was changed",
				state.ErrConflict, description, actual, parameter, expected)
		}
		return nil
	}
	switch {
	case command.End != nil:
		name := command.End.Stream
		epoch := t.state.GetUsedEpoch(name, t.state.Streams[name].Epoch)
		return compare(epochCondition, "the stream's epoch", strconv.FormatUint(uint64(epoch), 10))
	case command.RemoveSale != "":
		if sale, found := t.state.Sales[id]; found {
			return compare(digestCondition, "the sale's digest", hashSale(sale))
		}
	case t.state.Nodes[id] != nil:
		return compare(incarnationCondition, "the node's incarnation", fmt.Sprint(t.state.Nodes[id].Incarnation))
	}
	return nil
}
