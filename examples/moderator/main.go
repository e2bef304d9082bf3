// Moderator lists the most watched shows, or ends one and revokes its keys. It is a module of its own, like a shop's
// backend.
//
//	export VOKALO_ADMIN=http://127.0.0.1:7401 VOKALO_ADMIN_TOKEN=$(vokalo token moderate)
//	go run . [STREAM]
package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/vokalo-live/vokalo/client/admin"
)

func main() {
	client := admin.NewClient(strings.Split(os.Getenv("VOKALO_ADMIN"), ","), os.Getenv("VOKALO_ADMIN_TOKEN"))
	var err error
	if len(os.Args) > 1 {
		err = endShow(context.Background(), client, os.Args[1])
	} else {
		err = listShows(context.Background(), client)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func listShows(ctx context.Context, client *admin.Client) error {
	page, err := client.QueryStreams(ctx, admin.StreamQuery{ByViewers: true, Limit: 20})
	for _, stream := range page.Streams {
		fmt.Printf("%s\t%s\t%d viewers\n", stream.Name, stream.State, stream.ViewerCount)
	}
	return err
}

func endShow(ctx context.Context, client *admin.Client, name string) error {
	_, err := client.EndStream(ctx, name, true)
	if refusal, isRefusal := errors.AsType[*admin.Error](err); isRefusal && refusal.StatusCode == http.StatusNotFound {
		return fmt.Errorf("no stream is called %q", name)
	} else if err != nil {
		return err
	}
	fmt.Println(name, "is ended, and its publish tokens are revoked")
	return nil
}
