package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// A marker is an empty file whose name states one fact. The formats take a number and formatVersion.
const (
	floorNameFormat      = "%010d.v%d.retention"     // the lowest log file that retention has kept
	orphanNameFormat     = "%010d.v%d.orphans"       // a log file with payloads to which the index does not point
	unverifiedNameFormat = "%010d.v%d.unverified"    // the first log file since a start that MarkVerified has not followed
	scrubNameFormat      = "%010d.v%d.scrub"         // the lowest log file that the current pass of Scrub has read
	identityNameFormat   = "store-%08x.v%d.identity" // random; two of them show that two stores were mixed
)

// rollbackGuardName makes release 0001eadc and earlier ones refuse to start: they take it for a retention marker of
// another format version.
const rollbackGuardName = "0000000000.v2.retention"

// SetRollbackGuard durably states whether the disk has data that release 0001eadc would lose or wrongly serve.
func SetRollbackGuard(fileSystem FileSystem, isNeeded bool) error {
	_, err := fileSystem.GetFileSize(rollbackGuardName)
	switch exists := err == nil; {
	case isNeeded && !exists:
		return CreateMarker(fileSystem, rollbackGuardName)
	case !isNeeded && exists:
		return fileSystem.RemoveFile(rollbackGuardName)
	}
	return nil
}

// CreateMarker creates an empty file durably.
func CreateMarker(fileSystem FileSystem, name string) error {
	marker, err := fileSystem.CreateFile(name, false)
	if err == nil {
		err = errors.Join(marker.Close(), fileSystem.SyncDirectory())
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", name, err)
	}
	return nil
}

// markerSet is the numbers of the markers with one name format. No disk I/O happens under mutex.
type markerSet struct {
	fileSystem FileSystem
	nameFormat string

	mutex     sync.Mutex
	isDurable map[uint32]bool
}

func newMarkerSet(fileSystem FileSystem, nameFormat string) *markerSet {
	return &markerSet{fileSystem: fileSystem, nameFormat: nameFormat, isDurable: map[uint32]bool{}}
}

func (m *markerSet) formatName(number uint32) string {
	return fmt.Sprintf(m.nameFormat, number, formatVersion)
}

// loadName registers the file called name, if it is a marker of this set.
func (m *markerSet) loadName(name string) {
	var number, version uint32
	if parseFileName(name, m.nameFormat, &number, &version) {
		m.insertNumber(number, true)
	}
}

// insertNumber reports whether the marker is durable.
func (m *markerSet) insertNumber(number uint32, isDurable bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isDurable[number] = m.isDurable[number] || isDurable
	return m.isDurable[number]
}

// addMarker leaves number in the set also after an error. Another call then retries the creation.
func (m *markerSet) addMarker(number uint32) error {
	if m.insertNumber(number, false) {
		return nil
	}
	err := CreateMarker(m.fileSystem, m.formatName(number))
	m.insertNumber(number, err == nil)
	return err
}

// addFirstMarker is addMarker, unless the set already has a marker.
func (m *markerSet) addFirstMarker(number uint32) error {
	return m.addMarker(append(m.listNumbers(), number)[0])
}

// listNumbers returns the numbers in ascending order.
func (m *markerSet) listNumbers() []uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.isDurable))
}

// removeMarkers removes those from first to last.
func (m *markerSet) removeMarkers(first, last uint32) (err error) {
	for _, number := range m.listNumbers() {
		if first <= number && number <= last {
			m.mutex.Lock()
			delete(m.isDurable, number)
			m.mutex.Unlock()
			err = errors.Join(err, ignoreNotExist(m.fileSystem.RemoveFile(m.formatName(number))))
		}
	}
	return err
}
