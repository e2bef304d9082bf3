// Package dashboard tests the dashboard in headless Chromium. With -artifacts, it keeps its screenshots:
//
//	go test -v -tags video -artifacts -outputdir /tmp ./test/dashboard
package dashboard
