package directory_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestChangeWithUndefinedInputHasNoEffect(t *testing.T) {
	cluster, _ := startShop(t)
	cluster.requireAnswer(http.StatusOK, "", saleAddition)
	for _, text := range []string{
		"DELETE /v1/streams/shop/recordings?epoch=1",
		"DELETE /v1/streams/shop/recordings?epoch=1;2",
		`DELETE /v1/streams/shop/recordings {"epoch":1}`,
		"POST /v1/streams/shop/end?revoked=true",
		"POST /v1/streams/shop/end?revoke=false&revoke=true",
		"POST /v1/streams/shop/end revoke=true",
		`POST /v1/streams/shop/cues?at=5 {"price":1}`,
		"POST /v1/nodes/c0/drain?dry_run=true",
		"POST /v1/nodes/c0/undrain?dry_run=true",
		"DELETE /v1/nodes/c0?dry_run=true",
		`PATCH /v1/policy?stream=shop {"playback":"token"}`,
		`POST /v1/trust/withdrawals?dry_run=true {"node":"c0","force":true}`,
		`PUT /v1/shards?dry_run=true {"target_count":2}`,
		strings.Replace(saleAddition, "sales", "sales?dry_run=true", 1),
		strings.Replace(saleAddition, `"id":`, `"ID":"other","id":`, 1),
		"DELETE /v1/sales/s?stream=other",
	} {
		cluster.requireAnswer(http.StatusBadRequest, "", text)
	}
	cluster.requireAnswer(http.StatusNotFound, "", "GET /v1/streams/shop/deletion")
	cluster.requireAnswer(http.StatusOK, "", "DELETE /v1/sales/s {}")
}

func TestEndWithConditionSparesLaterBroadcast(t *testing.T) {
	cluster, relay := startShop(t)
	const end = "POST /v1/streams/shop/end?if_epoch=1"
	id := cluster.fetchRequestID()
	cluster.requireAnswer(http.StatusOK, id, end)
	_, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	cluster.requireAnswer(http.StatusOK, id, end) // a repeat
	cluster.requireAnswer(http.StatusConflict, "", end)
	cluster.requireAnswer(http.StatusConflict, cluster.fetchRequestID(), end+"&revoke=true")
	stream, err := cluster.admin.GetStream(t.Context(), "shop")
	if err != nil || len(stream.Events) != 1 || !stream.RevokedAt.IsZero() {
		t.Errorf("stream %+v and error %v, expected one end and no revocation", stream, err)
	}
	cluster.requireAnswer(http.StatusOK, "", "POST /v1/streams/shop/end?if_epoch=2")
}

func TestDrainWithConditionSparesOtherIncarnation(t *testing.T) {
	cluster, _ := startShop(t)
	node, err := cluster.admin.GetNode(t.Context(), "c0")
	requireNoError(t, err)
	for _, text := range []string{"POST /v1/nodes/c0/drain?if_incarnation=", "POST /v1/nodes/c0/undrain?if_incarnation="} {
		cluster.requireAnswer(http.StatusConflict, "", fmt.Sprint(text, node.Incarnation-1))
		cluster.requireAnswer(http.StatusOK, "", fmt.Sprint(text, node.Incarnation))
	}
}

func TestSaleIsReplacedOnlyByItsID(t *testing.T) {
	cluster, _ := startShop(t)
	first := strings.Replace(saleAddition, `"id":"s",`, "", 1)
	second := strings.Replace(first, `"expected_viewers":1`, `"expected_viewers":2`, 1)
	cluster.requireAnswer(http.StatusOK, "", first)
	cluster.requireAnswer(http.StatusOK, "", first)
	cluster.requireAnswer(http.StatusConflict, "", second)
	sales, err := cluster.admin.ListSales(t.Context())
	if err != nil || len(sales) != 1 || sales[0].ExpectedViewers != 1 {
		t.Fatalf("sales %+v and error %v, expected only the first", sales, err)
	}
	sales[0].ExpectedViewers = 3
	replacement, err := cluster.admin.AddSale(t.Context(), sales[0])
	requireNoError(t, err)
	sales[0].ExpectedViewers = 4
	if _, err := cluster.admin.AddSale(t.Context(), sales[0]); err == nil {
		t.Error("a sale with a stale digest has replaced its successor")
	}
	removal := "DELETE /v1/sales/" + replacement.ID + "?if_digest="
	cluster.requireAnswer(http.StatusConflict, "", removal+sales[0].Digest)
	cluster.requireAnswer(http.StatusOK, "", removal+replacement.Digest)
}
