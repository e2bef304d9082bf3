package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func newReplayCommand() *cobra.Command {
	var relays []string
	var token, rendition, outputPath, start, end, clip string
	var show, epoch, first, last uint32
	var isPlaylist, isJSON bool
	command := &cobra.Command{
		Use:   "replay STREAM --relay URL[,URL...] [--output FILE]",
		Short: "List a stream's stored broadcasts, or save one as an MP4 file or a playlist",
		Long: "Without --output, list the stored epochs. With it, save a show with all its epochs, through\n" +
			"reconnections and changes of bitrate or resolution. If the audio format or the rotation changed, the rest goes\n" +
			"to FILE-2.mp4 and so on. --epoch, --first and --last select a range of one epoch. A segment lasts about\n" +
			"a second, and a range is extended back to the keyframe that its first picture needs.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := segment.ValidateStreamName(arguments[0]); err != nil {
				return err
			}
			httpClient, err := newHTTPClient(command)
			if err != nil {
				return err
			}
			token = cmp.Or(token, os.Getenv("VOKALO_REPLAY_TOKEN"))
			path, query := replay.FormatListPath(arguments[0]), url.Values{}
			if outputPath == "" {
				query.Set("highest_epoch", fmt.Sprint(epoch))
			} else {
				epochName, name := replay.LatestEpoch, replay.FileName
				if epoch != 0 {
					epochName = fmt.Sprint(epoch)
				} else if clip != "" {
					epochName = replay.ClipPrefix + url.PathEscape(clip)
				} else if show != 0 {
					epochName = fmt.Sprint(replay.ShowPrefix, show)
				}
				if isPlaylist {
					name = replay.PlaylistName
				}
				path, query = path+"/"+epochName+"/"+name, url.Values{"rendition": {rendition}}
				if first != 0 {
					query.Set("first", fmt.Sprint(first))
				}
				if command.Flags().Changed("last") {
					query.Set("last", fmt.Sprint(last))
				}
				if start+end != "" {
					query.Set("start", start)
					query.Set("end", end)
				}
			}
			open := func() (*http.Response, error) {
				return openReplay(command.Context(), httpClient, relays, path+"?"+query.Encode(), token)
			}
			if outputPath != "" {
				return saveFiles(command, outputPath, func(index int) (*http.Response, error) {
					query.Set("file", strconv.Itoa(index))
					response, err := open()
					if err == nil && response.Header.Get(replay.ShowHeader) != "" { // another show may start before the next file
						path = strings.Join([]string{replay.FormatListPath(arguments[0]), replay.ShowPrefix + response.Header.Get(replay.ShowHeader), replay.FileName}, "/")
					}
					return response, err
				})
			}
			response, err := open()
			if err != nil {
				return err
			}
			defer response.Body.Close()
			var listing replay.Listing
			if err := json.NewDecoder(response.Body).Decode(&listing); err != nil {
				return fmt.Errorf("read the list of broadcasts: %w", err)
			}
			return printResult(command, isJSON, listing, printBroadcasts)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&relays, "relay", nil, "base URLs of relays, tried in order")
	flags.StringVar(&token, "token", "", "token from vokalo token replay (variable VOKALO_REPLAY_TOKEN)")
	flags.StringVarP(&outputPath, "output", "o", "", "write to this file, or to standard output with -")
	flags.BoolVar(&isPlaylist, "playlist", false, "write an HLS playlist, which contains the token, instead of an MP4 file")
	flags.Uint32Var(&show, "show", 0, "ID of the show to save, as in the list and in webhook events (default: the latest)")
	flags.StringVar(&clip, "clip", "", "ID of the clip to save, from vokalo stream clip")
	flags.Uint32Var(&epoch, "epoch", 0, "the one epoch to save, or the newest to list")
	flags.Uint32Var(&first, "first", 0, "index of the first segment")
	flags.Uint32Var(&last, "last", 0, "index of the last segment (default: the last stored)")
	flags.StringVar(&start, "start", "", "save from this time of the show, such as 2027-01-08T06:50:30Z")
	flags.StringVar(&end, "end", "", "save up to this time of the show")
	flags.StringVar(&rendition, "rendition", "", "name of the rendition (default: the highest)")
	flags.BoolVar(&isJSON, "json", false, "print the list as JSON")
	addAuthorityFlag(command)
	command.MarkFlagsMutuallyExclusive("show", "epoch", "clip")
	command.MarkFlagRequired("relay")
	return command
}

// openReplay returns the response of the first relay that can serve target.
func openReplay(ctx context.Context, httpClient *http.Client, relays []string, target, token string) (*http.Response, error) {
	var failures []error
	for _, relay := range relays {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(relay, "/")+target, nil)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := sendMonitoredRequest(httpClient, request)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		if response.StatusCode == http.StatusOK {
			return response, nil
		}
		refusal := &wire.Refusal{Code: response.Status}
		json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(refusal) // another server's error keeps its status
		response.Body.Close()
		failures = append(failures, fmt.Errorf("%s: %w", relay, refusal))
		if response.StatusCode < http.StatusInternalServerError {
			break
		}
	}
	return nil, cmp.Or(errors.Join(failures...), errors.New("--relay lists no URL"))
}

// saveFiles saves every file that the first response announces. The second is named like path with -2 before its extension, and so on.
func saveFiles(command *cobra.Command, path string, open func(index int) (*http.Response, error)) error {
	extension := filepath.Ext(path)
	for index, count := 0, 1; index < count; index++ {
		response, err := open(index)
		if err != nil {
			return err
		}
		count, _ = strconv.Atoi(response.Header.Get(replay.FileCountHeader))
		target := path
		if index > 0 {
			target = fmt.Sprintf("%s-%d%s", strings.TrimSuffix(path, extension), index+1, extension)
			command.PrintErrf("the audio format or the rotation changed; the broadcast continues in %s\n", target)
		}
		if info, statErr := os.Stat(path); count > 1 && (path == "-" || statErr == nil && !info.Mode().IsRegular()) {
			err = fmt.Errorf("the audio format or the rotation changed, so the broadcast needs %d files: give --output a file name", count)
		} else {
			err = saveReplay(command.OutOrStdout(), target, response.Body)
		}
		response.Body.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// saveReplay creates path only once the download is complete and on the disk. It writes a pipe or device in place.
func saveReplay(standardOutput io.Writer, path string, body io.Reader) error {
	if path == "-" {
		_, err := io.Copy(standardOutput, body)
		return err
	}
	path, isSpecial := resolveOutput(path)
	if isSpecial {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, body)
		return errors.Join(err, file.Close())
	}
	file, err := os.Create(path + ".partial")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, body)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("the download is incomplete; what arrived is in %s: %w", file.Name(), err)
	}
	return os.Rename(file.Name(), path)
}

func printBroadcasts(output io.Writer, listing replay.Listing) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "EPOCH\tSTART\tFIRST\tLAST\tSEGMENTS\tENDED\tSHOW\tRENDITIONS")
	for _, info := range listing.Broadcasts {
		var names []string
		for _, rendition := range info.Broadcast.Renditions {
			names = append(names, rendition.Name)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%t\t%d\t%s\n", info.Broadcast.Epoch, info.StartTime.UTC().Format(time.RFC3339),
			info.FirstIndex, info.LastIndex, info.SegmentCount, info.Ended, info.Show, strings.Join(names, ","))
	}
}
