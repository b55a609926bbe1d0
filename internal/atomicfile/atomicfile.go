// Package atomicfile replaces files so that a crash leaves either the old or the new content.
package atomicfile

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"mosaiccommons.example/hypermesh/internal/aio"
)

// TemporarySuffix ends the name of a file that is being written, or whose writer crashed.
const TemporarySuffix = ".partial"

// WriteBytes durably replaces the file at path with data.
func WriteBytes(path string, data []byte, mode fs.FileMode) error {
	return Write(path, mode, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// Write calls fill with an empty temporary file and, if fill succeeds, durably renames it to path.
func Write(path string, mode fs.FileMode, fill func(*os.File) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, filepath.Base(path)+".*"+TemporarySuffix)
	if err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)} // the temporary name would confuse
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := fill(file); err != nil {
		return err
	}
	if err := errors.Join(file.Chmod(mode), aio.SyncFile(file), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the creation, renaming and removal of entries in directory durable.
func SyncDirectory(directory string) error {
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer handle.Close()
	return aio.SyncFile(handle)
}

// CreateDirectory is os.MkdirAll, but makes each directory that it creates durable.
func CreateDirectory(path string, mode os.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return os.MkdirAll(path, mode) // fails unless path is a directory
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// WriteJSON is Write for an indented JSON value.
func WriteJSON(path string, value any, mode os.FileMode) error {
	return Write(path, mode, func(file *os.File) error {
		encoder := json.NewEncoder(file)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}
