package directory

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/observe"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// maxCheckedSales bounds the work of one listing, since each check scans the whole calendar.
const maxCheckedSales = 100

func (t *term) serveSaleAddition(request *http.Request) (any, error) {
	var body admin.Sale
	if err := decodeAdminBody(request, &body); err != nil {
		return nil, err
	}
	if body.ID == "." || body.ID == ".." {
		return nil, fmt.Errorf("%w: id is %q, which a URL's path cannot name", state.ErrInvalid, body.ID)
	}
	sale := state.Sale{
		ID:     cmp.Or(body.ID, body.Stream+"-"+strconv.FormatInt(body.Opens.Unix(), 10)),
		Stream: body.Stream, Opens: body.Opens, Ends: body.Ends, ExpectedViewers: body.ExpectedViewers, Bitrates: body.Bitrates,
	}
	findConflict := func() error {
		existing, found := t.state.Sales[sale.ID]
		digest := hashSale(existing)
		switch {
		case !found || digest == hashSale(sale):
			return nil
		case body.Digest != "" && body.Digest != digest:
			return fmt.Errorf("%w: the sale's digest is now %s, but digest is %.40q; nothing was changed",
				state.ErrConflict, digest, body.Digest)
		case body.ID != "":
			return nil
		}
		return fmt.Errorf("%w: sale %s already opens then, for %d viewers; remove it, or give its id to replace it",
			state.ErrConflict, existing.ID, existing.ExpectedViewers)
	}
	command := state.Command{AddSale: &state.SaleAddition{Sale: sale, Now: time.Now()}}
	if _, err := t.commitUnlessConflict(request, command, findConflict); err != nil {
		return nil, err
	}
	added := t.describeSales([]state.Sale{sale})[0]
	if added.Warning != "" {
		t.logger.Warn("the cluster may not carry a sale", "sale", added.ID, "reason", added.Warning)
	}
	return added, nil
}

// hashSale returns admin.Sale.Digest.
func hashSale(sale state.Sale) string {
	digest := fnv.New64a()
	fmt.Fprintln(digest, sale.Stream, sale.Opens.UTC(), sale.Ends.UTC(), sale.ExpectedViewers, sale.Bitrates)
	return strconv.FormatUint(digest.Sum64(), 16)
}

func (t *term) serveSaleRemoval(request *http.Request) (any, error) {
	return struct{}{}, t.executeRequest(request, state.Command{RemoveSale: request.PathValue("id")})
}

func (t *term) serveSaleList(*http.Request) (any, error) {
	t.mutex.Lock()
	sales := slices.Collect(maps.Values(t.state.Sales))
	t.mutex.Unlock()
	slices.SortFunc(sales, func(a, b state.Sale) int { return cmp.Or(a.Opens.Compare(b.Opens), cmp.Compare(a.ID, b.ID)) })
	return t.describeSales(sales), nil
}

// describeSales adds a warning, where one is due, to the first maxCheckedSales of sales that have not ended.
func (t *term) describeSales(sales []state.Sale) []admin.Sale {
	described, checked := make([]admin.Sale, len(sales)), map[int]autoscale.Sale{}
	t.mutex.Lock()
	observation := observe.BuildObservation(t.state, t.tracker, t.getElapsed())
	for index, sale := range sales {
		described[index] = admin.Sale{ID: sale.ID, Stream: sale.Stream, Opens: sale.Opens, Ends: sale.Ends, ExpectedViewers: sale.ExpectedViewers, Bitrates: sale.Bitrates}
		described[index].Digest = hashSale(sale)
		if len(checked) < maxCheckedSales && time.Now().Before(sale.Ends) {
			checked[index] = observe.ConvertSale(sale, t.tracker)
		}
	}
	t.mutex.Unlock()
	for index, sale := range checked {
		described[index].Warning = autoscale.CheckSale(newScalingSettings(t.settings.Directory.Cloud), observation, sale)
	}
	return described
}
