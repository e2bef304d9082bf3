package hls

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/auth"
)

const (
	// keepVoucherQuery makes a request for a steering manifest call auth.Keys.KeepVoucher.
	keepVoucherQuery = "voucher=keep"
	// voucherSenderCount requests at a time carry vouchers to one relay.
	voucherSenderCount = 8
)

// shareVouchers sends this relay's vouchers to the other holders of each session whose URLs a revoked relay has issued.
// A stock player cannot renew those URLs, and their steering server was that relay. It needs Server.mutex, and does not block.
func (s *Server) shareVouchers(now instant) {
	index := s.getRelayIndex()
	if s.FetchStatus == nil || index.view == nil {
		return
	}
	revokedIDs, addressesByHolder := index.view.Trust.RevokedIDs, map[string][]string{}
	for _, current := range s.listSessions() {
		if current.revokedCount == len(revokedIDs) || !current.isListing(now) {
			continue
		}
		current.mutex.Lock()
		name, stream := sessionName{ticket: current.ticket, holders: current.holders, voucher: current.voucher}, current.feed.stream
		current.mutex.Unlock()
		if name.holders != "" { // else the request that has set listedAt has yet to record them
			current.revokedCount = len(revokedIDs)
		}
		if !auth.IsVoucherIssuer(name.voucher, revokedIDs) {
			continue
		}
		for _, node := range index.findUsable(name.holders, &s.Self) {
			address := formatSessionURL(node.GetResumeURL(), stream, name.vouchAt(node, s.Keys, stream)) + steeringName + "?" + keepVoucherQuery
			addressesByHolder[node.ID] = append(addressesByHolder[node.ID], address)
		}
	}
	for _, addresses := range addressesByHolder {
		for batch := range slices.Chunk(addresses, len(addresses)/voucherSenderCount+1) {
			go s.sendVouchers(batch)
		}
	}
}

// sendVouchers requests addresses of one relay, until maxFailureCount in a row have had no answer.
func (s *Server) sendVouchers(addresses []string) {
	const maxFailureCount = 3
	for failureCount := 0; len(addresses) > 0 && failureCount < maxFailureCount && !s.isClosed.Load(); {
		if failureCount++; s.FetchStatus(addresses[0]) != 0 {
			addresses, failureCount = addresses[1:], 0
		}
	}
}
