package media

import "fmt"

const (
	maxRecordSize  = 4096
	videoCodecHint = "set the encoder to H.264, 8-bit 4:2:0 (OBS: x264 or a hardware H.264 encoder with color format NV12; ffmpeg: -c:v libx264 -pix_fmt yuv420p)"
	audioCodecHint = "set the encoder to AAC-LC (OBS: an AAC audio encoder; ffmpeg: -c:a aac)"
)

// InputError is a fault in what an encoder sends. Its text tells the seller
// what to change, and is safe to return to the encoder.
type InputError struct{ Message string }

func (e *InputError) Error() string { return e.Message }

// NewInputError formats an InputError.
func NewInputError(format string, arguments ...any) error {
	return &InputError{Message: fmt.Sprintf(format, arguments...)}
}

// NewCodecError returns the InputError for a track whose codec, called name, is not supported.
func NewCodecError(kind Kind, name string) error {
	if kind == Audio {
		return NewInputError("audio codec %q is not supported: %s", name, audioCodecHint)
	}
	return NewInputError("video codec %q is not supported: %s", name, videoCodecHint)
}
