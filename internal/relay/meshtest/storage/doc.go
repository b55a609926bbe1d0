// Package storage has the mesh tests of starts, replication, and full or stalled disks.
package storage
