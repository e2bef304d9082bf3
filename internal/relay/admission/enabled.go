//go:build !vokalo_no_admission

package admission

const isAdmissionDisabled = false
