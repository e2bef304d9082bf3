package archivetest

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/vokalo-live/vokalo/internal/config"
)

const (
	// Program is SeaweedFS's.
	Program      = "weed"
	startTimeout = time.Minute
)

// Server is a SeaweedFS process on loopback, with one bucket.
type Server struct {
	// Settings name the bucket, with the only credentials that the server accepts.
	Settings config.Archive
	Client   *minio.Client
	Command  *exec.Cmd

	ports []int
}

// StartServer keeps the server's data and its log in directory. launcher, such as taskset and its arguments, precedes
// the command. The caller must call Stop.
func StartServer(directory string, launcher ...string) (*Server, error) {
	s := &Server{Settings: config.Archive{
		Bucket: "recordings", AccessKeyID: "test-key", SecretAccessKey: "test-secret",
	}}
	arguments := append(launcher, Program, "server", "-s3", "-ip=127.0.0.1", "-dir="+directory, "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=4096", "-volume.max=100",
		"-filer.localSocket="+filepath.Join(directory, "filer"), "-s3.localSocket="+filepath.Join(directory, "s3"))
	var listeners []net.Listener
	for _, name := range []string{"master.port", "volume.port", "filer.port", "s3.port"} {
		for _, flag := range []string{name + ".grpc", name} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return nil, err
			}
			defer listener.Close()
			listeners = append(listeners, listener)
			s.ports = append(s.ports, listener.Addr().(*net.TCPAddr).Port)
			arguments = append(arguments, fmt.Sprintf("-%s=%d", flag, s.ports[len(s.ports)-1]))
		}
	}
	endpoint := url.URL{Scheme: "http", Host: listeners[len(listeners)-1].Addr().String()}
	s.Settings.Endpoint = endpoint.String()
	output, err := os.Create(filepath.Join(directory, "server.log"))
	if err != nil {
		return nil, err
	}
	defer output.Close()
	s.Command = exec.Command(arguments[0], arguments[1:]...)
	s.Command.Dir, s.Command.Stdout, s.Command.Stderr = directory, output, output
	s.Command.Env = []string{
		"PATH=" + os.Getenv("PATH"),
		"AWS_ACCESS_KEY_ID=" + s.Settings.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s.Settings.SecretAccessKey,
	}
	s.Client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(s.Settings.AccessKeyID, s.Settings.SecretAccessKey, ""),
		Region: "us-east-1", MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	for _, listener := range listeners {
		listener.Close()
	}
	if err := s.Command.Start(); err != nil {
		return nil, err
	}
	if err := s.createBucket(); err != nil {
		s.Stop()
		return nil, fmt.Errorf("start %s, whose log is %s: %w", Program, output.Name(), err)
	}
	return s, nil
}

// createBucket returns once the bucket takes an object.
func (s *Server) createBucket() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		s.Client.MakeBucket(ctx, s.Settings.Bucket, minio.MakeBucketOptions{}) // the upload shows whether it exists
		body := strings.NewReader("probe")
		_, err = s.Client.PutObject(ctx, s.Settings.Bucket, "probe", body, body.Size(), minio.PutObjectOptions{})
		if err == nil {
			return s.Client.RemoveObject(ctx, s.Settings.Bucket, "probe", minio.RemoveObjectOptions{})
		}
	}
	return err
}

// Stop kills the server.
func (s *Server) Stop() {
	s.Command.Process.Kill()
	s.Command.Wait()
	for _, port := range s.ports {
		sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-grpc-%d.sock", port)) // no flag moves them
		for _, socket := range sockets {
			os.Remove(socket)
		}
	}
}
