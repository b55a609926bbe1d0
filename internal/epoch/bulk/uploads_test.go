package bulk

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// memoryUplink counts the upload slots in use.
type memoryUplink struct{ usedCount atomic.Int64 }

func (u *memoryUplink) reserveSlot(slotCount int) func() {
	release := func() { u.usedCount.Add(-1) }
	if u.usedCount.Add(1) > int64(slotCount) {
		release()
		return nil
	}
	return release
}

func TestSlowUploadsReleaseTheirSlotsAndStayBounded(t *testing.T) {
	synctest.Test(t, checkSlowUploads)
}

func checkSlowUploads(t *testing.T) {
	table := newUploadTable(2, 16<<20, (&memoryUplink{}).reserveSlot)
	fast := table.admitUpload(parseSource("127.0.0.1:1"), true, func() { t.Error("the fast upload was cancelled") })
	if table.admitUpload(parseSource("[::ffff:127.0.0.1]:2"), true, nil) != nil {
		t.Error("one source got two slots")
	}
	const slowCount = 3 * maxSlowUploads
	var cancelled []int
	for index := range slowCount {
		slow := table.admitUpload(parseSource("127.0.0.2:1"), true, func() { cancelled = append(cancelled, index) })
		if slow == nil {
			t.Fatalf("%d slow uploads occupy the second slot", index)
		}
		table.recordProgress(slow, (slowCount-index)<<20) // socket buffers take the first megabytes at once
		if table.admitUpload(parseSource("127.0.0.3:1"), true, nil) != nil {
			t.Fatal("a third upload got a slot")
		}
		for range 2 * slowUploadTimeout / time.Second {
			time.Sleep(time.Second)
			table.recordProgress(fast, slowBytesPerSecond)
			table.recordProgress(slow, slowBytesPerSecond/4)
		}
	}
	if len(table.uploads) != 2+maxSlowUploads || len(cancelled) != slowCount-1-maxSlowUploads || slices.Contains(cancelled, 0) {
		t.Errorf("%d uploads remain and %v were cancelled, expected a full table with the most advanced ones", len(table.uploads), cancelled)
	}
}

func TestStalledClientDoesNotBlockDownloads(t *testing.T) {
	t.Parallel()
	client, backend := startServer(t, make([]byte, 32<<20), 1<<30)
	discardBody := func(body io.Reader, _ bool) error {
		_, err := io.Copy(io.Discard, body)
		return err
	}
	err := client.DownloadTransfer(t.Context(), Download{}, func(stalled io.Reader, _ bool) error {
		for client.DownloadTransfer(t.Context(), Download{}, discardBody) != nil {
			<-backend.rejections
			time.Sleep(100 * time.Millisecond)
		}
		return discardBody(stalled, false)
	})
	if err != nil {
		t.Errorf("the stalled download failed with %v, expected it to finish after the other one", err)
	}
}
