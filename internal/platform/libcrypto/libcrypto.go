// Package libcrypto signs with the system's OpenSSL, whose RSA takes a quarter to a half of the CPU time of Go's. The
// library is loaded at run time, without cgo, and only if there is an RSA key. The binary then needs glibc, unless it
// is built with the tag static, which gives up the gain; see journal/tls-joins.md.
package libcrypto
