package audit

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const bucketPath, accessKeyID, secretAccessKey = "/buckets/recordings", "audit-key", "audit-secret"

// startStorage starts SeaweedFS with one bucket, and returns the origins' settings for it.
func (c *cluster) startStorage() string {
	directory := filepath.Join(c.directory, "storage")
	c.requireNoError(os.Mkdir(directory, 0o700))
	storage := &node{
		id: "storage", executable: "weed", logPath: directory + ".txt",
		environment: []string{"AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + secretAccessKey},
		arguments: []string{
			"server", "-s3", "-ip=" + c.host, "-dir=" + directory, "-s3.port.iceberg=0", "-volume.max=100",
			"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024",
			"-filer.localSocket=" + directory + "/filer", "-s3.localSocket=" + directory + "/s3",
		},
	}
	addresses := map[string]string{}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		addresses[service] = c.allocateAddress()
		_, port, _ := net.SplitHostPort(addresses[service])
		_, grpcPort, _ := net.SplitHostPort(c.allocateAddress())
		storage.arguments = append(storage.arguments, "-"+service+".port="+port, "-"+service+".port.grpc="+grpcPort)
		c.t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", service, grpcPort)) })
	}
	storage.publicURL, c.storage = "http://"+addresses["filer"], storage
	c.startNode(storage)
	c.t.Cleanup(func() { c.killNodes(storage) })
	c.waitUntil("the bucket exists", func() bool {
		status, _ := c.fetchURL("POST", storage.publicURL+bucketPath+"/", "")
		return status == http.StatusCreated || status == http.StatusConflict
	})
	const format = "\n  archive: {bucket: %s, endpoint: 'http://%s', local_retention: 4s, " +
		"access_key_id: %s, secret_access_key: %s}"
	return fmt.Sprintf(format, filepath.Base(bucketPath), addresses["s3"], accessKeyID, secretAccessKey)
}

// scanBucket records each object below path, whose name ends with STREAM/EPOCH/FILE, as kindOnDisk.
func (c *cluster) scanBucket(path string) {
	request, err := http.NewRequestWithContext(c.ctx, "GET", c.storage.publicURL+path+"/?limit=100000", nil)
	c.requireNoError(err)
	request.Header.Set("Accept", "application/json")
	answer, err := c.httpClient.Do(request)
	c.requireNoError(err)
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusNotFound { // the server removes empty directories
		return
	}
	var listing struct {
		Entries []struct {
			FullPath string
			Mode     fs.FileMode
		}
	}
	c.requireNoError(json.NewDecoder(answer.Body).Decode(&listing))
	for _, entry := range listing.Entries {
		if entry.Mode.IsDir() {
			c.scanBucket(entry.FullPath)
			continue
		}
		elements := strings.Split(entry.FullPath, "/")
		epoch, err := strconv.ParseUint(elements[len(elements)-2], 10, 32)
		c.requireNoError(err)
		c.addEvent(event{Kind: kindOnDisk, Node: c.storage.id, Stream: elements[len(elements)-3], Sequence: epoch << 32})
	}
}

// waitUntilFreed waits until the origins have freed every log file that they have now.
func (c *cluster) waitUntilFreed() {
	paths, err := filepath.Glob(filepath.Join(c.directory, "origin-??", "segments", "*.log"))
	c.requireNoError(err)
	if len(paths) == 0 {
		c.requireNoError(fmt.Errorf("the origins in %s have no log file", c.directory))
	}
	for _, path := range paths {
		c.waitUntil(path+" is freed", func() bool {
			_, err := os.Stat(path)
			return os.IsNotExist(err)
		})
	}
}

// runArchive fails the storage and the halls while they move recordings to it within seconds. Rewinds, clips and the
// reads of each hall then get most segments from the bucket.
func runArchive(s *scenarioRun) {
	s.sellers = sellers{streamCount: 8, ladderCount: 2, restartingCount: 2}
	s.audience.viewerCount, s.audience.hotShare = 40, 0.05
	s.startVideoLoad(40)
	s.startLoad()
	s.saveOldDisk(s.findNode("origin-b0"))
	s.waitUntilFreed()
	s.runStep("delete while the storage is paused", allowance{}, func() {
		defer s.stopProcess(s.storage)()
		s.deleteRecordings(formatStreamName(0))
		time.Sleep(s.outage)
	})
	s.failNodes("erase origin-a0", "revert origin-b0")
	s.runStep("kill the storage and origin-a0", allowance{}, func() {
		s.killNodes(s.storage)
		s.startNode(s.storage)
		s.restartNodes(diskKept, s.random, s.findNode("origin-a0"))
	})
	s.waitUntilFreed()
	s.scanBucket(bucketPath)
	s.finishVideoLoad()
}
