// Package timing has the mesh tests of deadlines, clocks, epochs, notices and expiring keys.
package timing
