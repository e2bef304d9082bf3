module example.com/moderator

go 1.26.8

require github.com/vokalo-live/vokalo v0.0.0

// Outside this repository, `go get github.com/vokalo-live/vokalo/client/admin` replaces this line.
replace github.com/vokalo-live/vokalo => ../..
