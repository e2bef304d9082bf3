package ledger

import "github.com/vokalo-live/vokalo/internal/resource"

// The classes of a relay's resource.Load.
const (
	classViewers = iota
	classViewerBytes
	classWrites
	classHLSRequests
	classSellers
	classEncoders
	classGatewayBytes
	classSubscriptions
	classParentBytes
	classReplayResponses
	classReplayBytes
	classCount
)

// initialCosts are of the order that a server core has with TLS. The model corrects them within seconds.
// The kernel holds about half a second of each viewer's bytes.
var initialCosts = [classCount]resource.Cost{
	classViewers:       {Cores: 25e-6, Memory: 2 << 10, Buffers: 4 << 10, Descriptors: 1},
	classViewerBytes:   {Cores: 0.5e-9, Memory: 0.02, Buffers: 0.5},
	classWrites:        {Cores: 13e-6},
	classHLSRequests:   {Cores: 30e-6},
	classSellers:       {Cores: 300e-6, Memory: 32 << 10, Buffers: 16 << 10, Descriptors: 1},
	classEncoders:      {Cores: 1e-3, Memory: 1 << 20, Buffers: 64 << 10, Descriptors: 1},
	classGatewayBytes:  {Cores: 1e-9, Memory: 0.5},
	classSubscriptions: {Cores: 20e-6, Memory: 1 << 10},
	classParentBytes:   {Cores: 1e-9, Memory: 0.1},

	classReplayResponses: {Cores: 40e-6, Memory: 8 << 10, Buffers: 4 << 10, Descriptors: 1},
	classReplayBytes:     {Cores: 0.3e-9, Memory: 0.02, Buffers: 0.5},
}

// classesByKind has the classes into which the Count, Rate and WriteRate of a Total go.
var classesByKind = [kindCount]struct{ count, rate, writeRate int }{
	KindViewer:        {classViewers, classViewerBytes, classWrites},
	KindHLS:           {classViewers, classViewerBytes, classHLSRequests},
	KindPlaylist:      {classViewers, classViewerBytes, classHLSRequests},
	KindCDN:           {classViewers, classViewerBytes, classHLSRequests},
	KindSeller:        {classSellers, classGatewayBytes, classWrites},
	KindEncoder:       {classEncoders, classGatewayBytes, classWrites},
	KindSubscriptions: {classSubscriptions, classParentBytes, classWrites},
}

func addLoad(load *resource.Load, kind Kind, total Total, weight float64) {
	if kind == KindTranscode { // it uses nothing of this process
		return
	}
	classes := classesByKind[kind]
	load[classes.count] += weight * float64(total.Count)
	load[classes.rate] += weight * total.Rate
	load[classes.writeRate] += weight * total.WriteRate
}

func (c Cost) addTo(load *resource.Load, weight float64) {
	addLoad(load, c.Kind, Total{Count: 1, Rate: c.Rate, WriteRate: c.WriteRate}, weight)
}

func (l *Ledger) getLoad() (load resource.Load) {
	for kind, total := range l.totals {
		addLoad(&load, Kind(kind), total, 1)
	}
	return load
}
