//go:build video && slow

package video

import (
	"flag"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/web/player"
)

var uplinkDuration = flag.Duration("uplink-duration", 5*time.Minute, "how long TestLossyUplink measures")

const (
	uplinkHost      = "127.0.0.2"
	uplinkDelay     = 50 * time.Millisecond // each way
	uplinkLossShare = 0.02
	// uplinkQueueTime bounds the queue of an uplink whose rate is limited.
	uplinkQueueTime = 200 * time.Millisecond
)

// lossyUplink forwards one sender's datagrams from uplinkHost to the same port of a relay, and the answers back.
type lossyUplink struct {
	bitrate                atomic.Int64 // towards the relay; 0 is unlimited
	sentSize, droppedCount atomic.Int64
}

func startLossyUplink(t *testing.T, relayAddress string) (uplink *lossyUplink, address string) {
	_, port, _ := net.SplitHostPort(relayAddress)
	front, err := net.ListenPacket("udp", net.JoinHostPort(uplinkHost, port))
	requireNoError(t, err)
	back, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { front.Close(); back.Close() })
	relay, err := net.ResolveUDPAddr("udp", relayAddress)
	requireNoError(t, err)
	var sender atomic.Value
	uplink = &lossyUplink{}
	go uplink.forwardDatagrams(front, uplink.bitrate.Load, func(datagram []byte, source net.Addr) {
		sender.Store(source)
		uplink.sentSize.Add(int64(len(datagram)))
		back.WriteTo(datagram, relay)
	})
	go uplink.forwardDatagrams(back, func() int64 { return 0 }, func(datagram []byte, _ net.Addr) {
		front.WriteTo(datagram, sender.Load().(net.Addr))
	})
	return uplink, front.LocalAddr().String()
}

func (u *lossyUplink) forwardDatagrams(input net.PacketConn, getBitrate func() int64, deliver func([]byte, net.Addr)) {
	deliveries := make(chan func(), 10_000)
	defer close(deliveries)
	go func() {
		for delivery := range deliveries {
			delivery()
		}
	}()
	var busyUntil time.Time
	for {
		buffer := make([]byte, 2048)
		size, source, err := input.ReadFrom(buffer)
		if err != nil {
			return
		}
		queueTime := max(time.Until(busyUntil), 0)
		if rand.Float64() < uplinkLossShare || queueTime > uplinkQueueTime {
			u.droppedCount.Add(1)
			continue
		}
		busyUntil = time.Now().Add(queueTime)
		if bitrate := getBitrate(); bitrate > 0 {
			busyUntil = busyUntil.Add(time.Duration(size*8) * time.Second / time.Duration(bitrate))
		}
		dueAt := busyUntil.Add(uplinkDelay)
		deliveries <- func() {
			time.Sleep(time.Until(dueAt))
			deliver(buffer[:size], source)
		}
	}
}

// measureFreezes plays stream for duration, and returns the seconds in which its picture was frozen.
func (u *lossyUplink) measureFreezes(t *testing.T, viewer *page, duration time.Duration) float64 {
	viewer.resetMeasurement(t)
	u.sentSize.Store(0)
	u.droppedCount.Store(0)
	time.Sleep(duration)
	m := viewer.getMeasurement(t)
	t.Logf("%v at %.2f Mbit/s with %d datagrams dropped: played %.1f s, frozen %.2f s, longest %.2f s, heights %v",
		duration, float64(u.sentSize.Load())*8/1e6/duration.Seconds(), u.droppedCount.Load(),
		m.PlayedSeconds, m.FrozenSeconds, m.LongestFreezeSeconds, m.Heights)
	if m.PlayedSeconds < 0.8*duration.Seconds() {
		t.Errorf("the viewer played %.1f s in %v, expected a live picture", m.PlayedSeconds, duration)
	}
	return m.FrozenSeconds
}

func (u *lossyUplink) checkPlayback(t *testing.T, c *testCluster, stream string) *page {
	const maxFrozenSeconds = 1
	c.waitForJoin(t, stream)
	viewer := openPlayer(t, c, stream, playerKinds["native"])
	viewer.waitForPlayback(t, 10)
	if seconds := u.measureFreezes(t, viewer, *uplinkDuration); seconds >= maxFrozenSeconds {
		t.Errorf("the picture was frozen for %.2f s, expected under %d s", seconds, maxFrozenSeconds)
	}
	return viewer
}

// TestLossyUplink needs about six idle cores.
func TestLossyUplink(t *testing.T) {
	const stream = "lossy"
	t.Run("SRT", func(t *testing.T) {
		t.Parallel()
		const input = "-f lavfi -i testsrc2=size=640x360:rate=30,noise=alls=20:allf=t " + testTone + "-t 20 " +
			encodeVideo + encodeAudio + lowLatency + "-b:v 2500k -maxrate 2500k -bufsize 2500k "
		path := encodeFile(t, "input.mp4", input)
		c := startCluster(t, 1)
		uplink, address := startLossyUplink(t, c.rtmpAddress)
		_, streamID, _ := strings.Cut(c.formatSRTURL(t, stream), "&streamid=")
		startProcess(t, newFFmpeg("-stream_loop -1 "+formatCopy(path)+"-f mpegts", "srt://"+address+"?streamid="+streamID))
		uplink.checkPlayback(t, c, stream)
	})
	t.Run("WHIP", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, 1, func(options *cluster.Options) {
			options.Configure = func(node *config.Node) {
				if node.Relay.WHIPListen != "" {
					node.Relay.WHIPHosts = []string{uplinkHost}
				}
			}
		})
		uplink, _ := startLossyUplink(t, c.getRelaySettings("central-1").WHIPListen)
		seller := newPage(t, noisyCameraScript, chromedp.Flag("use-fake-device-for-media-stream", true),
			chromedp.Flag("use-fake-ui-for-media-stream", true), chromedp.Flag("allow-loopback-in-peer-connection", true))
		seller.navigate(t, c.ingestURL+player.FormatBroadcastPath(stream)+"#token="+c.signPublishToken(t, stream))
		seller.pressButton(t, "start")
		viewer := uplink.checkPlayback(t, c, stream)
		uplink.bitrate.Store(uplink.sentSize.Load() * 8 / int64(uplinkDuration.Seconds()) / 2)
		uplink.measureFreezes(t, viewer, 40*time.Second)
	})
}

// noisyCameraScript adds moving noise to the fake camera, whose own picture needs only a fraction of the bitrate.
const noisyCameraScript = `{
	const getUserMedia = navigator.mediaDevices?.getUserMedia.bind(navigator.mediaDevices);
	const createNoisyTrack = () => {
		const noise = new ImageData(320, 180);
		noise.data.forEach((_, index) => (noise.data[index] = index % 4 === 3 ? 255 : 64 + 128 * Math.random()));
		const tile = new OffscreenCanvas(noise.width, noise.height);
		tile.getContext("2d").putImageData(noise, 0, 0);
		const canvas = Object.assign(document.createElement("canvas"), { width: 1280, height: 720 });
		const context = canvas.getContext("2d", { alpha: false });
		let frameIndex = 0;
		setInterval(() => {
			const offset = 10 + 10 * Math.sin(frameIndex++ / 5);
			context.drawImage(tile, offset, offset / 2, 280, 160, 0, 0, canvas.width, canvas.height);
		}, 1000 / 30);
		return canvas.captureStream().getVideoTracks()[0];
	};
	if (getUserMedia) {
		navigator.mediaDevices.getUserMedia = async ({ audio, video }) => {
			const media = audio ? await getUserMedia({ audio }) : new MediaStream();
			if (video) {
				media.addTrack(createNoisyTrack());
			}
			return media;
		};
	}
}`
