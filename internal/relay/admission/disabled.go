//go:build vokalo_no_admission

package admission

// This test build admits every viewer, to show that the checker notices the misses that follow.
// Never deploy it: an overfull link makes all of its viewers late. See journal/admission.md.
const isAdmissionDisabled = true
