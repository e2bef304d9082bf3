//go:build vokalo_no_admission

package admission

// This test build admits every viewer, to show that the checker notices the misses that follow.
const isAdmissionDisabled = true
