package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
)

const (
	// storedTableCount is the number of newest revisions whose tables a derivation stores. A relay that
	// catches up loads the newest epoch first, and then needs those just before it.
	storedTableCount = 4
	// Totals are stored once the revisions since the stored ones have 1/totalsReplayDivisor of their
	// size. That bounds both the replay and the writes per byte of revision.
	totalsReplayDivisor = 2
)

// derivation computes the layers and the table of a snapshot, from those of the newest earlier
// revision that are intact. For a relay that follows every epoch, that is the revision before.
type derivation struct {
	Cache
	hashes []graph.Hash // by revision number
	base   *graph.Snapshot

	snapshot     *graph.Snapshot // the revision reached so far
	table        *embed.Table    // the newest stored one
	updater      *embed.Updater
	totals       *embed.Totals // belongs to updater
	replayedSize int64         // of the revisions since the stored totals
}

func (c Cache) deriveEpoch(ctx context.Context, hash graph.Hash) error {
	h := c.readHistory(hash)
	base, err := c.openIntactBase(h.getBase())
	if err != nil {
		return err
	}
	defer base.Close()
	if hash == base.Hash() {
		return c.writeBaseTable(ctx, base)
	}
	d := &derivation{Cache: c, hashes: h.hashes, base: base, snapshot: base}
	defer d.close()
	tableNumber, err := d.openNewestTable(ctx)
	if err != nil {
		return err
	}
	d.openNewestLayers(tableNumber)
	for number := d.snapshot.RevisionCount() + 1; number < len(d.hashes); number++ {
		if err := errors.Join(ctx.Err(), d.advance(ctx, number, tableNumber)); err != nil {
			return err
		}
	}
	if d.totals == nil || d.replayedSize < d.totals.Size()/totalsReplayDivisor {
		return nil
	}
	return c.writeTotals(hash, d.totals)
}

func (c Cache) writeTotals(hash graph.Hash, totals *embed.Totals) error {
	return writeFile(c.getTotalsPath(hash), func(file *pacedFile) error { return totals.Encode(file, hash) })
}

func (d *derivation) close() {
	closeLayers(d.snapshot.Layers())
	if d.table != nil {
		_ = d.table.Close()
	}
}

// writeBaseTable computes the table and the totals of a base, unless an intact table exists.
func (c Cache) writeBaseTable(ctx context.Context, base *graph.Snapshot) error {
	if existing, err := c.openIntactTable(base.Hash()); err == nil {
		return existing.Close()
	}
	base.ReleasePages()
	table, err := embed.Compute(ctx, base, embed.Options{Workers: c.EmbedWorkers})
	if err != nil {
		return err
	}
	if err := c.writeTotals(base.Hash(), embed.ComputeTotals(base, table)); err != nil {
		return err
	}
	return writeVerified(c.getTablePath(base.Hash()), func(file *pacedFile) error {
		_, err := table.WriteTo(file)
		return err
	})
}

func (c Cache) openIntactTable(hash graph.Hash) (*embed.Table, error) {
	table, err := embed.OpenUpdate(hash, c.getTablePath)
	if err != nil {
		return nil, err
	}
	if err := table.Verify(); err != nil {
		return nil, errors.Join(err, table.Close())
	}
	markVerified(c.getTablePath(hash))
	markVerified(c.getTablePath(table.CheckpointHash()))
	return table, nil
}

func (d *derivation) openBaseTable(ctx context.Context) (*embed.Table, error) {
	path := d.getTablePath(d.base.Hash())
	if err := ensureFile(ctx, path, func() error { return d.writeBaseTable(ctx, d.base) }); err != nil {
		return nil, err
	}
	return embed.OpenTable(path)
}

// openNewestTable sets d.table and returns its revision number.
func (d *derivation) openNewestTable(ctx context.Context) (number int, err error) {
	for number = len(d.hashes) - 1; number > 0; number-- {
		if d.table, err = d.openIntactTable(d.hashes[number]); err == nil {
			return number, nil
		}
	}
	d.table, err = d.openBaseTable(ctx)
	return 0, err
}

// openNewestLayers advances d.snapshot to the newest revision up to maxNumber whose layers are intact.
func (d *derivation) openNewestLayers(maxNumber int) {
	for _, hash := range slices.Backward(d.hashes[1 : maxNumber+1]) {
		layers, err := d.openLayers(hash)
		if err != nil {
			continue
		}
		if !slices.ContainsFunc(layers, func(layer *graph.Layer) bool { return !d.verifyLayer(layer) }) {
			if snapshot, err := d.base.WithLayers(layers...); err == nil {
				d.snapshot = snapshot
				return
			}
		}
		closeLayers(layers)
	}
}

func (d *derivation) verifyLayer(layer *graph.Layer) (isIntact bool) {
	isIntact = layer.Verify() == nil
	if isIntact {
		markVerified(d.getLayerPath(layer.Hash()))
	}
	return isIntact
}

// startUpdater creates an updater at d.table, which is that of revision tableNumber.
func (d *derivation) startUpdater(ctx context.Context, tableNumber int) error {
	totalsNumber, err := d.loadNewestTotals(ctx, tableNumber)
	for number := totalsNumber + 1; err == nil && number <= tableNumber; number++ {
		err = d.withRevision(number, func(revision *graph.Revision) error {
			d.totals.AddRevision(revision)
			d.replayedSize += revision.Size()
			return nil
		})
	}
	if err == nil {
		d.updater = embed.NewUpdater(d.table, d.totals)
	}
	return err
}

// loadNewestTotals sets d.totals and returns their revision number, which is at most maxNumber.
func (d *derivation) loadNewestTotals(ctx context.Context, maxNumber int) (number int, err error) {
	for number = maxNumber; number >= 0; number-- {
		if d.totals, err = embed.ReadTotals(d.getTotalsPath(d.hashes[number]), d.hashes[number]); err == nil {
			return number, nil
		}
	}
	table, err := d.openBaseTable(ctx)
	if err != nil {
		return 0, err
	}
	d.totals = embed.ComputeTotals(d.base, table)
	return 0, table.Close()
}

// withRevision maps a revision during use. It removes a damaged file, which is then fetched again.
func (d *derivation) withRevision(number int, use func(*graph.Revision) error) error {
	return d.withStoredRevision(d.hashes[number], graph.ParseRevision, use)
}

func (c Cache) withStoredRevision(hash graph.Hash, parse func([]byte) (*graph.Revision, error), use func(*graph.Revision) error) error {
	path := c.getRevisionPath(hash)
	data, err := mmap.Open(path)
	if err != nil {
		return err
	}
	defer data.Close()
	revision, err := parse(data)
	if err != nil || revision.Hash() != hash {
		return errors.Join(fmt.Errorf("%s is damaged", path), err, removeFile(path))
	}
	return use(revision)
}

// advance applies a revision to the layers and, if it is after revision tableNumber, to the addresses.
func (d *derivation) advance(ctx context.Context, number, tableNumber int) error {
	updatesAddresses, isRecent := number > tableNumber, number >= len(d.hashes)-storedTableCount
	err := d.withRevision(number, func(revision *graph.Revision) error {
		// The layers of a revision without a stored table are only a step on the way.
		if err := d.addLayer(revision, updatesAddresses && !isRecent); err != nil || !updatesAddresses {
			return err
		}
		if d.updater == nil { // started only now, so that it reuses the memory that the layer needed
			if err := d.startUpdater(ctx, tableNumber); err != nil {
				return err
			}
		}
		d.updater.ApplyRevision(d.snapshot, revision)
		d.replayedSize += revision.Size()
		return nil
	})
	if err != nil || !updatesAddresses || !isRecent {
		return err
	}
	return d.storeTable(d.hashes[number])
}

func (d *derivation) addLayer(revision *graph.Revision, isTemporary bool) error {
	path := d.getLayerPath(revision.Hash())
	if err := writeVerified(path, func(file *pacedFile) error { return d.snapshot.WriteLayer(file, revision) }); err != nil {
		return err
	}
	layer, err := graph.OpenLayer(path)
	if err != nil {
		return err
	}
	next, err := d.snapshot.WithLayers(layer)
	if err != nil {
		return errors.Join(err, layer.Close())
	}
	replaced := d.snapshot.Layers()[len(next.Layers())-1:]
	for _, old := range replaced {
		if isTemporary && !fileExists(d.getTablePath(old.Hash())) {
			_ = removeFile(d.getLayerPath(old.Hash())) // CollectGarbage tries again
		}
	}
	closeLayers(replaced)
	d.snapshot = next
	return nil
}

func (d *derivation) storeTable(hash graph.Hash) error {
	err := writeVerified(d.getTablePath(hash), func(file *pacedFile) error { return d.updater.BuildTable().WriteUpdate(file, d.table) })
	if err != nil {
		return err
	}
	_ = d.table.Close()
	d.table, err = embed.OpenUpdate(hash, d.getTablePath)
	return err
}
