// Package archive keeps items that are seldom read in the log, with about 4.5 bytes of memory for each.
//
// Items are written in runs. A run is immutable, and is dropped whole once its newest item has expired, so no two runs
// are ever merged. It is stored as pages, each of which is a record of the log:
//
//	data pages    the items, in order of Key
//	index pages   the first Key of each data page, the busiest accounts, and a hash of each key
//
// Only the index is in memory, and a start reads only that. The hashes of all runs form one filter, which tells that a key is
// absent without a read. The order lets an export find one account's items. A Descriptor lists the positions of
// the pages, so compaction moves a run by copying its pages and restating that. See journal/aging.md.
package archive
