package audit

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// labelPattern matches formatLabel, with which each payload of a publisher starts.
var labelPattern = regexp.MustCompile(`AUDIT ([\w.-]+) (\d+) `)

func formatLabel(stream string, sequence uint64) string {
	return fmt.Sprintf("AUDIT %s %d ", stream, sequence)
}

// addShard follows docs/guides/maintenance.md.
func (c *cluster) addShard(shard int) {
	var adminURLs []string
	for _, replica := range c.replicas {
		adminURLs = append(adminURLs, replica.publicURL)
	}
	c.runCommand("shard", "grow", fmt.Sprint(shard+1), "--admin", strings.Join(adminURLs, ","))
	for _, origin := range c.configureShard(shard) {
		c.startNode(origin)
	}
}

func (c *cluster) deleteRecordings(stream string) {
	var deletion struct{ Epoch uint64 }
	start := c.getElapsed()
	c.waitUntil("the recordings of "+stream+" are deleted", func() bool {
		return c.callAdmin("DELETE", "/v1/streams/"+stream+"/recordings", &deletion)
	})
	c.addEvent(event{Kind: kindDeleted, Stream: stream, Sequence: deletion.Epoch<<32 | math.MaxUint32, Since: start})
}

func (c *cluster) saveCheckpoint(fileName string) {
	var addresses []string
	for _, origin := range c.origins {
		addresses = append(addresses, origin.advertiseAddress)
	}
	c.runCommand("checkpoint", "--origins", strings.Join(addresses, ","), "--output",
		filepath.Join(c.directory, fileName))
}

// restoreDirectory erases every replica, and follows docs/guides/recovery.md. It saves the checkpoint unless that exists.
func (c *cluster) restoreDirectory(fileName string) {
	c.killNodes(c.replicas...)
	time.Sleep(c.outage)
	path := filepath.Join(c.directory, fileName)
	if _, err := os.Stat(path); err != nil {
		c.saveCheckpoint(fileName)
	}
	for _, replica := range c.replicas {
		c.requireNoError(os.RemoveAll(replica.dataDirectory))
		c.runCommand("directory", "--config", replica.configPath, "--restore", path)
		c.startNode(replica)
	}
}

// fetchListing returns the stream's segment counts by epoch, or nil if the relay refuses.
func (c *cluster) fetchListing(relayURL, stream, token string) map[uint64]int {
	status, body := c.fetchURL("GET", relayURL+"/v1/streams/"+stream+"/broadcasts", token)
	if status != http.StatusOK {
		return nil
	}
	var listing struct {
		Broadcasts []struct {
			Broadcast    struct{ Epoch uint64 }
			SegmentCount int `json:"segment_count"`
		}
	}
	c.requireNoError(json.Unmarshal(body, &listing))
	segmentCounts := map[uint64]int{}
	for _, entry := range listing.Broadcasts {
		segmentCounts[entry.Broadcast.Epoch] = entry.SegmentCount
	}
	return segmentCounts
}

// recordListings records the listing of the first streamCount streams, each from a random relay, unless it is refused.
func (c *cluster) recordListings(streamCount int, random *rand.Rand) {
	token := c.signToken("replay", "*")
	for index := range streamCount {
		stream, relayURL := formatStreamName(index), c.listCandidates(random)[0]
		if segmentCounts := c.fetchListing(relayURL, stream, token); segmentCounts != nil {
			c.addEvent(event{Kind: kindListing, Stream: stream, Node: c.findRelayID(relayURL),
				SegmentCounts: segmentCounts})
		}
	}
}

// scanDisk records each epoch that has a payload in the log files of origin.
func (c *cluster) scanDisk(origin *node) {
	paths, err := filepath.Glob(filepath.Join(origin.dataDirectory, "segments", "*.log"))
	c.requireNoError(err)
	isRecorded := map[epochKey]bool{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		c.requireNoError(err)
		for _, match := range labelPattern.FindAllSubmatch(content, -1) {
			sequence, _ := strconv.ParseUint(string(match[2]), 10, 64) // the pattern has only digits there
			found := event{Kind: kindOnDisk, Node: origin.id, Stream: string(match[1]), Sequence: sequence}
			if !isRecorded[found.getEpochKey()] {
				isRecorded[found.getEpochKey()] = true
				c.addEvent(found)
			}
		}
	}
}

// listEpochs returns every epoch that a publisher has sent.
func (c *cluster) listEpochs() map[epochKey]bool {
	epochs := map[epochKey]bool{}
	for _, e := range c.getEvents() {
		if e.Kind == kindSent {
			epochs[e.getEpochKey()] = true
		}
	}
	return epochs
}

// readEachHallAlone takes origins that are down, and leaves them so. It starts each hall without the other, so that
// repair cannot hide a missing segment.
func (c *cluster) readEachHallAlone(epochs map[epochKey]bool) {
	if slices.ContainsFunc(c.getEvents(), func(e event) bool { return e.Kind == kindDeleted }) {
		for _, origin := range c.origins {
			c.scanDisk(origin)
		}
	}
	for _, hall := range []string{"a", "b"} {
		origins := slices.DeleteFunc(slices.Clone(c.origins), func(origin *node) bool { return origin.hall != hall })
		c.hallReadCount++
		readName := fmt.Sprint("read-", c.hallReadCount)
		c.addEvent(event{Kind: kindHallRead, Client: readName, Detail: hall})
		for _, origin := range origins {
			c.startNode(origin)
		}
		for _, origin := range origins {
			c.readOrigin(origin, readName, epochs)
		}
		c.killNodes(origins...)
	}
}

func (c *cluster) readOrigin(origin *node, readName string, epochs map[epochKey]bool) {
	c.waitUntil(origin.id+" answers", func() bool {
		_, err := c.exportEpoch(origin, epochKey{formatStreamName(0), 1})
		return err == nil
	})
	var exports sync.WaitGroup
	slots := make(chan struct{}, 4)
	for key := range epochs {
		slots <- struct{}{}
		exports.Go(func() {
			defer func() { <-slots }()
			c.recordStoredSegments(origin, readName, key)
		})
	}
	exports.Wait()
}

// exportEpoch returns nothing for an epoch of another shard.
func (c *cluster) exportEpoch(origin *node, key epochKey) ([]byte, error) {
	command := exec.CommandContext(c.ctx, c.executable, "export", key.stream, "--epoch", fmt.Sprint(key.epoch),
		"--origin", origin.listenAddress, "--keys", c.keyDirectory)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil && !strings.Contains(errorOutput.String(), "belongs to shard") {
		return nil, fmt.Errorf("export %v from %s: %w: %s", key, origin.id, err, &errorOutput)
	}
	return output, nil
}

func (c *cluster) recordStoredSegments(origin *node, readName string, key epochKey) {
	output, err := c.exportEpoch(origin, key)
	c.requireNoError(err)
	for reader := bytes.NewReader(output); reader.Len() > 0; {
		_, body, err := readRecord(reader)
		c.requireNoError(err)
		stored, err := parseSegment(body, key.stream)
		c.requireNoError(err)
		stored.Kind, stored.Client, stored.Stream = kindStored, readName, key.stream
		stored.Node, stored.Index = origin.id, uint64(origin.shard)
		if isVideoStream(key.stream) {
			summary := summarizeMedia(body[segmentHeaderSize:])
			stored.PayloadDigest, stored.FrameCount = summary.getDigest(), summary.frameCount
			stored.Since = time.UnixMicro(int64(binary.BigEndian.Uint64(body[10:]))).Sub(c.start)
		}
		c.addEvent(stored)
	}
}
