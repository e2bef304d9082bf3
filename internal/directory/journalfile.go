package directory

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/health"
)

const (
	journalSaveInterval = 200 * time.Millisecond
	// The file is rewritten once it has grown by its size at the last rewrite, and by minJournalGrowth bytes.
	minJournalGrowth = 16 << 20
)

// journalFile keeps a health.Journal through restarts, as one health.Batch a line. It is never synced.
type journalFile struct {
	path    string
	journal *health.Journal
	cursor  health.Cursor
	// sizeLimit is 0 if the next save must rewrite the file.
	size, sizeLimit int
}

// loadJournalFile adds the file in dataDirectory to journal, up to any damage. The other replicas supply the rest.
func loadJournalFile(dataDirectory string, journal *health.Journal) *journalFile {
	saved := &journalFile{path: filepath.Join(dataDirectory, "journal.v1"), journal: journal}
	file, err := os.Open(saved.path)
	if err != nil {
		return saved
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var batch health.Batch
		if decoder.Decode(&batch) != nil {
			return saved
		}
		journal.ApplyBatch(batch)
	}
}

// saveChanges writes what the journal has gained.
func (f *journalFile) saveChanges() (err error) {
	if f.size < f.sizeLimit {
		err = f.writeBatches(f.path, os.O_APPEND)
	} else {
		f.cursor, f.size = health.Cursor{}, 0
		if err = f.writeBatches(f.path+".tmp", os.O_CREATE|os.O_TRUNC); err == nil {
			err = os.Rename(f.path+".tmp", f.path)
		}
		f.sizeLimit = f.size + max(f.size, minJournalGrowth)
	}
	if err != nil {
		f.sizeLimit = 0
		os.Remove(f.path + ".tmp") // the Raft log needs the space
	}
	return err
}

func (f *journalFile) writeBatches(path string, flags int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	for batch := f.journal.ReadBatch(f.cursor); batch.Next != f.cursor && err == nil; batch = f.journal.ReadBatch(f.cursor) {
		var line []byte
		if line, err = json.Marshal(batch); err == nil {
			_, err = file.Write(append(line, '\n'))
		}
		f.cursor, f.size = batch.Next, f.size+len(line)+1
	}
	return errors.Join(err, file.Close())
}

// runJournalWriter saves changes until ctx ends, and once more then.
func (s *server) runJournalWriter(ctx context.Context, file *journalFile) {
	for delay := journalSaveInterval; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
		delay = journalSaveInterval
		if err := file.saveChanges(); err != nil {
			s.logger.Warn("cannot save the incidents and events", "error", err)
			delay = time.Minute
		}
	}
}
