// Command install installs a recent ffmpeg if there is none, for tests that run without a network. It prints the path.
package main

import (
	"fmt"
	"log"

	"github.com/vokalo-live/vokalo/test/internal/ffmpeg"
)

func main() {
	path, err := ffmpeg.FindRecent()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(path)
}
