package scenario

import "sort"

// Point is [second, count].
type Point [2]float64

// Curve is a piecewise-linear count over time. It is constant before its first
// point and after its last. Two points at the same second form a step.
type Curve []Point

// Evaluate returns the count at the given second.
func (c Curve) Evaluate(second float64) float64 {
	if len(c) == 0 {
		return 0
	}
	next := sort.Search(len(c), func(index int) bool { return c[index][0] > second })
	if next == 0 {
		return c[0][1]
	}
	if next == len(c) {
		return c[next-1][1]
	}
	left, right := c[next-1], c[next]
	return left[1] + (right[1]-left[1])*(second-left[0])/(right[0]-left[0])
}

// Integrate returns the area under the curve over [fromS, toS], in count-seconds.
func (c Curve) Integrate(fromS, toS float64) float64 {
	area := 0.0
	for _, point := range c {
		if point[0] > fromS && point[0] < toS {
			area += (point[0] - fromS) * c.Evaluate((fromS+point[0])/2)
			fromS = point[0]
		}
	}
	return area + max(0, toS-fromS)*c.Evaluate((fromS+toS)/2)
}

// FindPeak returns the largest count.
func (c Curve) FindPeak() float64 {
	peak := 0.0
	for _, point := range c {
		peak = max(peak, point[1])
	}
	return peak
}

// ListViewerCurves returns the curve of each named channel, then the long tail's.
func (s *Scenario) ListViewerCurves() []Curve {
	var curves []Curve
	for _, channel := range s.Channels {
		curves = append(curves, channel.Viewers)
	}
	if s.LongTail != nil {
		curves = append(curves, s.LongTail.Viewers)
	}
	return curves
}

// CountViewers returns the total viewer demand at the given second.
func (s *Scenario) CountViewers(second float64) float64 {
	total := 0.0
	for _, curve := range s.ListViewerCurves() {
		total += curve.Evaluate(second)
	}
	return total
}

// IntegrateViewers returns the demanded viewer-seconds over [fromS, toS].
func (s *Scenario) IntegrateViewers(fromS, toS float64) float64 {
	total := 0.0
	for _, curve := range s.ListViewerCurves() {
		total += curve.Integrate(fromS, toS)
	}
	return total
}

// FindPeakViewers returns the largest total viewer demand.
func (s *Scenario) FindPeakViewers() float64 {
	peak := 0.0
	for _, curve := range s.ListViewerCurves() {
		for _, point := range curve {
			peak = max(peak, point[1], s.CountViewers(point[0]))
		}
	}
	return peak
}
