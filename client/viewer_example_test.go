package client_test

import (
	"context"
	"fmt"
	"io"
	"log"

	"github.com/vokalo-live/vokalo/client"
)

func ExampleViewer() {
	viewer, err := client.NewViewer(client.ViewerOptions{Entries: []string{"http://127.0.0.1:8080"}, Stream: "star", AcceptLower: true})
	if err != nil {
		log.Fatal(err)
	}
	defer viewer.Close()
	for {
		event, err := viewer.ReadEvent(context.Background())
		if err == io.EOF {
			return // the broadcast is over
		} else if err != nil {
			log.Fatal(err)
		}
		switch event.Kind {
		case client.ViewerSegment:
			fmt.Println(event.Segment.Sequence, event.Rendition.Name, len(event.Segment.Payload))
		case client.ViewerGap:
			fmt.Println("missed", event.Gap.First, "to", event.Gap.Last)
		}
	}
}
