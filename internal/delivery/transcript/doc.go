// Package transcript indexes the messages that an account keeps after their acknowledgement. Clients know a transcript as the
// account's history; package history is about something else, the statuses of delivered messages.
//
// The events stay in the log. An acknowledgement adds an unpacked item for each, which refers to the event's own record. Once an
// account has a few of those, they are copied into a chunk: one record of up to about a hundred consecutive events.
//
//	Floor                                                             Through
//	  | chunk | chunk | chunk | chunk | unpacked | unpacked | unpacked |  the mailbox's later events
//
// Memory has one Item for each chunk, with the IDs of its conversations, so a read loads only chunks that it needs. No record
// refers to the position of a chunk, except a checkpoint, so compaction moves one by appending it again.
//
// Every change replaces a range of stamps, or raises the Bounds. So a replay that begins at any record and meets a restatement
// has the same index. See journal/message-history.md.
package transcript
