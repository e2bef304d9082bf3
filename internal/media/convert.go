package media

import "errors"

// ConvertChunks changes chunks, which start with a segment, to fit an epoch of the layout target. Each keyframe of another
// layout gets its parameter sets in band. Renditions are matched from the highest down, and the lowest fills any that
// remain. It stops at the first chunk that target cannot decode, and returns the cause.
func ConvertChunks(chunks []Chunk, target *Layout) error {
	previous := target
	for index := range chunks {
		chunk := &chunks[index]
		if len(chunk.Layout.Renditions) != len(previous.Renditions) && !chunk.Keyframe {
			return errors.New("the number of renditions changes between keyframes")
		} else if previous == target && chunk.Layout == target {
			continue
		}
		previous = chunk.Layout
		parts := make([][]byte, len(target.Renditions))
		for partIndex := range parts {
			var err error
			if parts[partIndex], err = chunk.convertPart(max(partIndex+len(chunk.Parts)-len(parts), 0), target.getInit(partIndex)); err != nil {
				return err
			}
		}
		chunk.Layout, chunk.Parts = target, parts
		chunk.RepeatedSizes = chunk.RepeatedSizes[max(len(chunk.RepeatedSizes)-len(parts), 0):]
	}
	return nil
}

// convertPart returns the part of renditionIndex for a segment that has targetInit.
func (c *Chunk) convertPart(renditionIndex int, targetInit []byte) ([]byte, error) {
	part, readErr := c.decodePart(renditionIndex)
	configs, initErr := ParseInit(c.Layout.getInit(renditionIndex))
	targetConfigs, targetErr := ParseInit(targetInit)
	if err := errors.Join(initErr, targetErr, readErr); err != nil {
		return nil, err
	}
	for index, config := range configs {
		config.PixelAspect = targetConfigs[index].PixelAspect // the sequence parameter set states it too
		if !targetConfigs[index].CanChangeInBand(config) {
			return nil, errors.New("the audio format, the rotation or the size of the length fields has changed")
		}
	}
	if c.Offset == 0 {
		payload, _ := ParsePayload(part.header) // decodePart has parsed it
		part.header = AppendPayloadHeader(nil, targetInit, payload.StartTime, payload.Numbers)
	}
	for index := range part.runs[videoRunIndex] {
		if picture := &part.runs[videoRunIndex][index]; picture.Keyframe {
			picture.Data = InsertParameterSets(picture.Config, picture.Data)
		}
	}
	return part.encode(), nil
}
