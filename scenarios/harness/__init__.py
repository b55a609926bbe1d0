"""The harness of every scenario: a script begins with "from harness import *".

A script exits with 0 if it passes, 1 if it fails, 77 if it is skipped, and 2 after an error in its set-up.
The modules that are not imported here are whole set-ups, which run when a script imports them."""
from .administration import *
from .clients import *
from .data_loss import *
from .disks import *
from .groups import *
from .mesh import *
from .messages import *
from .network import *
from .releases import *
from .storage import *
