//go:build !linux

package hugepage

type collapser struct{}

func newCollapser() *collapser { return nil }

func (*collapser) collapsePages() error { return nil }
