package disk

import "os"

// Opener opens the directory at path, and creates it if it does not exist. The caller calls release after it has
// closed the directory's files.
type Opener func(path string, post Post) (directory Directory, release func(), err error)

// OpenSystemDirectory is the Opener of OS.
func OpenSystemDirectory(path string, post Post) (directory Directory, release func(), err error) {
	opened, err := OpenOS(path, post)
	if err != nil {
		return nil, nil, err
	}
	return opened, opened.Close, nil
}

// ReadInfo returns the Info that OS reports for file.
func ReadInfo(file *os.File) (Info, error) { return readInfo(file) }
