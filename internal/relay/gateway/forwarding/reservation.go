package forwarding

import "sync"

// reservation is one session's share of the relay's capacity. While the broadcaster's next epoch is attached beside
// it, that one has the part that they have in common: only one of them sends, and a full relay could not hold both.
type reservation struct {
	mutex    sync.Mutex
	decision Decision // of its admission; without Admit before that, and after release
	cost     float64
	lentCost float64

	// The lender, if not nil, gets borrowedCost back at release. These are set before the admission.
	lender       *reservation
	borrowedCost float64
}

// admit asks capacity for request. previous is the reservation of the epoch that it continues here, or nil.
func (r *reservation) admit(capacity Capacity, request Request, previous *reservation) Decision {
	if previous != nil {
		r.lender, r.borrowedCost = previous, previous.lend(request.Cost)
		request.IsReplacement = r.borrowedCost == request.Cost
	}
	decision := capacity.Admit(request)
	if !decision.Admit {
		r.repay()
		return decision
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.decision, r.cost = decision, request.Cost
	return decision
}

// lend gives up as much of cost as r still has, and returns that. It lends to one borrower at a time.
func (r *reservation) lend(cost float64) float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.decision.Admit || r.lentCost > 0 {
		return 0
	}
	r.lentCost = min(cost, r.cost)
	r.decision.Resize(r.cost - r.lentCost)
	return r.lentCost
}

// repay returns what r has borrowed, unless its lender has left.
func (r *reservation) repay() {
	lender := r.lender
	if r.lender = nil; lender == nil || r.borrowedCost == 0 {
		return
	}
	lender.mutex.Lock()
	defer lender.mutex.Unlock()
	if lender.lentCost = 0; lender.decision.Admit {
		lender.decision.Resize(lender.cost)
	}
}

// release must be called exactly once after an admission.
func (r *reservation) release() {
	r.repay()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.decision.Release()
	r.decision = Decision{}
}
