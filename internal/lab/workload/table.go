package workload

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
)

const (
	fileMode       = 0o644
	fileBufferSize = 1 << 20
	byteOrderMark  = "\ufeff"
)

// readTable streams the CSV file at path. It finds columns by name in the header row, and calls
// visit with each row's values of those columns. A value that a short row lacks is empty.
func readTable(path string, columns []string, visit func(fields []string) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffered := bufio.NewReaderSize(file, fileBufferSize)
	if prefix, _ := buffered.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark {
		_, _ = buffered.Discard(len(byteOrderMark))
	}
	reader := csv.NewReader(buffered)
	reader.ReuseRecord, reader.FieldsPerRecord = true, -1
	header, err := reader.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", path, err)
	}
	indexes, width := make([]int, len(columns)), len(header)
	for column, name := range columns {
		indexes[column] = slices.IndexFunc(header, func(title string) bool { return strings.EqualFold(strings.TrimSpace(title), name) })
		if indexes[column] < 0 && name != sameMessageColumn {
			return fmt.Errorf("%s: the header row has no column %q; expected %s", path, name, strings.TrimSuffix(strings.Join(columns, ","), ","+sameMessageColumn))
		}
	}
	fields := make([]string, len(columns))
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for column, index := range indexes {
			fields[column] = ""
			if index >= 0 && index < len(row) {
				fields[column] = strings.TrimSpace(row[index])
			}
		}
		if len(row) > width {
			err = fmt.Errorf("the row has %d fields, but the header has %d", len(row), width)
		} else {
			err = visit(fields)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("%s:%d: %w", path, line, err)
		}
	}
}

// writeTable writes a CSV file with a header row.
func writeTable(path string, columns []string, rows iter.Seq[[]string]) error {
	return atomicfile.Write(path, fileMode, func(file *os.File) error {
		writer := csv.NewWriter(bufio.NewWriterSize(file, fileBufferSize))
		_ = writer.Write(columns) // Error reports the failure of any write
		for row := range rows {
			if writer.Write(row) != nil {
				break
			}
		}
		writer.Flush()
		return writer.Error()
	})
}

func parseBounded(name, text string, limit int) (int, error) {
	value, err := strconv.Atoi(text)
	if err != nil || value < 0 || value > limit {
		return 0, fmt.Errorf("%s %.40q is not an integer from 0 to %d", name, text, limit)
	}
	return value, nil
}

// parseOffset parses milliseconds. It rounds a fraction down, which can only overstate latency.
func parseOffset(text string) (uint32, error) {
	const limit = MaxOffset / time.Millisecond
	value, err := strconv.ParseFloat(text, 64)
	if isInRange := value >= 0 && value <= float64(limit); err != nil || !isInRange {
		return 0, fmt.Errorf("offset_ms %.40q is not a number from 0 to %d", text, int64(limit))
	}
	return uint32(value), nil
}
