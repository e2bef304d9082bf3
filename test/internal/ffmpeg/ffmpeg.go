// Package ffmpeg finds an ffmpeg that is newer than Debian's. It imports only the standard library, as test/audit must.
package ffmpeg

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

// FindRecent returns an ffmpeg that writes WHIP and Enhanced RTMP multitrack. It installs one if necessary.
var FindRecent = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("VOKALO_MULTITRACK_FFMPEG"); path != "" {
		return path, nil
	}
	if muxers, _ := exec.Command("ffmpeg", "-v", "error", "-muxers").Output(); strings.Contains(string(muxers), " whip ") {
		return exec.LookPath("ffmpeg")
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	prefix := filepath.Join(cacheDirectory, "vokalo", "ffmpeg")
	path := filepath.Join(prefix, "bin", "ffmpeg")
	if exec.Command(path, "-version").Run() == nil {
		return path, nil
	}
	install := exec.Command("micromamba", "create", "-y", "-q", "-p", prefix, "-c", "conda-forge", "ffmpeg>=8")
	if output, err := install.CombinedOutput(); err != nil {
		const advice = "WHIP and multitrack need ffmpeg 8 or later; set VOKALO_MULTITRACK_FFMPEG or install micromamba"
		return "", fmt.Errorf("%s: %w\n%s", advice, err, output)
	}
	return path, nil
})
