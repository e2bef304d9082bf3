// Package hugepage moves the dense parts of the Go heap to transparent huge pages. A worker's visit to a connection
// touches dozens of pages, and on a virtual machine each miss of the TLB costs several of the cache. See
// journal/viewer-cost.md.
package hugepage

import (
	"context"
	"time"
)

const (
	scanInterval = 2 * time.Second
	// failureDelay follows a failure, since the kernel may have searched long for free huge pages.
	failureDelay = 5 * time.Minute
)

// CollapseHeap runs until ctx ends, and works only while isWorthwhile. It returns at once unless this is Linux with
// transparent huge pages set to madvise: with always the kernel does the same, and never is the operator's choice.
func CollapseHeap(ctx context.Context, isWorthwhile func() bool) {
	collapser := newCollapser()
	for delay := scanInterval; collapser != nil; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if delay = scanInterval; isWorthwhile() && collapser.collapsePages() != nil {
			delay = failureDelay
		}
	}
}
