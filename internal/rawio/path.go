package rawio

// Path is a file's path as the kernel takes it, so that a call allocates nothing.
type Path struct{ terminated string }

// NewPath converts path, which must contain no NUL byte.
func NewPath(path string) Path { return Path{path + "\x00"} }

// String returns the argument of NewPath.
func (p Path) String() string { return p.terminated[:len(p.terminated)-1] }
