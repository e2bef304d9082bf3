package topology

// MaxLateStreamCount bounds LateReport.Streams and SlowStreams.
const MaxLateStreamCount = 64

// LateReport counts a relay's viewers that miss segments or are about to, by where the delay arises.
type LateReport struct {
	// Paths do not take what the relay writes on time, and Relay are late through its own link or CPU.
	Paths int `json:"paths,omitempty"`
	Relay int `json:"relay,omitempty"`
	// Streams has the viewers of the most watched streams that reach the relay late or with holes. Only the directory
	// can tell whether the broadcaster or the tree is the cause. OtherStreams has the viewers of the remaining ones.
	Streams      map[string]int `json:"streams,omitempty"`
	OtherStreams int            `json:"other_streams,omitempty"`
	// SlowStreams have a single rendition of video, and a viewer whose path is too slow for it.
	SlowStreams []string `json:"slow_streams,omitempty"`
}
