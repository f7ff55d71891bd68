"""An ext4 image that can lose its unsynced writes. Needs root, and a private mount namespace."""

from __future__ import annotations

import fcntl
import os
import struct
import subprocess
from pathlib import Path

EXT4_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_WITHOUT_LOG_FLUSH = 2
IMAGE_BYTES = 1 << 30


class LoopDisk:
    def __init__(self, image_path: Path, mount_point: Path) -> None:
        self._image_path = image_path
        self._mount_point = mount_point
        mount_point.mkdir(parents=True)
        with image_path.open("wb") as file:
            file.truncate(IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-N", "120000", "-E", "lazy_journal_init=1", image_path], check=True)
        self._mount_image()

    def discard_unsynced_writes(self) -> None:
        """Shuts the file system down without a flush. Refuses every file system but the one on this image."""
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            backing_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            if not backing_file.exists() or backing_file.read_text().strip() != str(self._image_path):
                raise RuntimeError(f"{self._mount_point} is not a mount of {self._image_path}")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def remount_image(self) -> None:
        self.unmount_image()
        self._mount_image()

    def unmount_image(self) -> None:
        subprocess.run(["umount", self._mount_point], check=True)

    def _mount_image(self) -> None:
        # A long commit interval keeps the journal from hiding a missing fsync.
        subprocess.run(["mount", "-o", "loop,noinit_itable,commit=60", self._image_path, self._mount_point], check=True)
