package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"trellis/audit/api"
)

const imageSize = "2G" // sparse

// Disk holds a server's data: a plain directory, or an ext4 file system of its own on a loop
// device. Only the latter can fill up, fail or lose power.
type Disk struct {
	root    string
	mounted bool
	hung    bool
	busy    sync.Mutex // held while it is measured, which would keep it from being unmounted
}

func (d *Disk) data() string    { return filepath.Join(d.root, "data") }
func (d *Disk) staged() string  { return filepath.Join(d.root, "staged") }
func (d *Disk) ballast() string { return filepath.Join(d.root, "ballast") }
func (d *Disk) image() string   { return d.root + ".img" }
func (d *Disk) backup() string  { return d.root + ".old" }

func run(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

func (d *Disk) create(own bool) error {
	if err := os.Mkdir(d.root, 0o755); err != nil || !own {
		return err
	}
	if err := run("mkfs.ext4", "-q", "-m0", "-b4096", d.image(), imageSize); err != nil {
		return err
	}
	return d.mount()
}

func (d *Disk) mount() error {
	err := run("mount", "-o", "loop,noinit_itable", d.image(), d.root)
	d.mounted = err == nil
	return err
}

func (d *Disk) unmount() error {
	if !d.mounted {
		return nil
	}
	d.busy.Lock()
	defer d.busy.Unlock()
	// The kernel may hold a killed process's files for a moment longer.
	err := api.Await(10*time.Second, func() error { return run("umount", d.root) })
	if d.mounted = err != nil; d.mounted {
		return err
	}
	// Until the loop device is released, a mount would revive the old file system.
	return api.Await(30*time.Second, func() error {
		devices, err := exec.Command("losetup", "-j", d.image()).Output()
		if len(devices) > 0 {
			return fmt.Errorf("still attached: %s", devices)
		}
		return err
	})
}

func (d *Disk) destroy() error {
	if err := d.unmount(); err != nil {
		return err
	}
	return run("rm", "-rf", d.root, d.image(), d.backup(), d.root+"-clone")
}

// Wipe removes all the data.
func (d *Disk) Wipe() error { return os.RemoveAll(d.data()) }

// BackUp copies the data, replacing any earlier copy. The server must be frozen or down.
func (d *Disk) BackUp() error {
	if err := os.RemoveAll(d.backup()); err != nil {
		return err
	}
	return run("cp", "-a", d.data(), d.backup())
}

// HasBackup reports whether there is a copy to restore.
func (d *Disk) HasBackup() bool {
	_, err := os.Stat(d.backup())
	return err == nil
}

// Restore puts the copy in place of the data.
func (d *Disk) Restore() error {
	if err := d.Stage(); err != nil {
		return err
	}
	return d.Swap()
}

// RollBack is a Restore that the server cannot see, like that of a whole volume: it leaves alone the
// one file by which a copy is told from the original. The copy must be of this very directory.
func (d *Disk) RollBack() error {
	log.Printf("rolling back %s", filepath.Base(d.root))
	if err := run("find", d.data(), "-mindepth", "1", "-not", "-name", "identity", "-delete"); err != nil {
		return err
	}
	if err := run("find", d.backup(), "-mindepth", "1", "-maxdepth", "1", "-not", "-name", "identity", "-exec", "cp", "-a", "-t", d.data(), "{}", "+"); err != nil {
		return err
	}
	return run("sync", "-f", d.data())
}

// Stage does the slow half of Restore, and may be done while the server runs.
func (d *Disk) Stage() error {
	if err := run("cp", "-a", d.backup(), d.staged()); err != nil {
		return err
	}
	return run("sync", "-f", d.staged())
}

// Swap does the rest.
func (d *Disk) Swap() error {
	if err := d.Wipe(); err != nil {
		return err
	}
	if err := os.Rename(d.staged(), d.data()); err != nil {
		return err
	}
	return run("sync", d.root)
}

// AwaitNewFile reports whether the server made a file in time, and returns as soon as it has.
func (d *Disk) AwaitNewFile(patience time.Duration) bool {
	known := map[string]bool{}
	for end, first := time.Now().Add(patience), true; time.Now().Before(end); first = false {
		entries, _ := os.ReadDir(d.data()) // an error shows as no new file
		for _, entry := range entries {
			if !first && !known[entry.Name()] {
				return true
			}
			known[entry.Name()] = true
		}
		time.Sleep(time.Millisecond)
	}
	return false
}

// Damage flips a few bytes in each of about a third of the files.
func (d *Disk) Damage(random *rand.Rand) error {
	return filepath.WalkDir(d.data(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && random.Intn(3) == 0 {
			err = flipBytes(path, random)
		}
		if errors.Is(err, fs.ErrNotExist) { // a running server removed it
			return nil
		}
		return err
	})
}

func flipBytes(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	for flips := 1 + random.Intn(4); flips > 0; flips-- {
		at, b := random.Int63n(info.Size()), []byte{0}
		if _, err := file.ReadAt(b, at); err != nil {
			return err
		}
		b[0] ^= byte(1 + random.Intn(255))
		if _, err := file.WriteAt(b, at); err != nil {
			return err
		}
	}
	return file.Sync()
}

// Fill takes all the free space.
func (d *Disk) Fill() error {
	file, err := os.Create(d.ballast())
	if err != nil {
		return err
	}
	defer file.Close()
	for end, step := int64(0), int64(1<<30); step >= 4096; {
		switch err := syscall.Fallocate(int(file.Fd()), 0, end, step); err {
		case nil:
			end += step
		case syscall.ENOSPC:
			step /= 2
		case syscall.EINTR:
		default:
			return err
		}
	}
	return nil
}

// Free undoes Fill, durably: a power cut soon afterwards must not bring the ballast back.
func (d *Disk) Free() error {
	if err := os.Remove(d.ballast()); err != nil {
		return err
	}
	root, err := os.Open(d.root)
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Sync()
}

// Fail shuts the file system down without flushing anything. What was not synced is lost, as in
// a power cut, and every later write or sync is an error.
func (d *Disk) Fail() error {
	const ext4Shutdown = 0x8004587d
	noLogFlush := uint32(2)
	root, err := os.Open(d.root)
	if err != nil {
		return err
	}
	defer root.Close()
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, root.Fd(), ext4Shutdown, uintptr(unsafe.Pointer(&noLogFlush))); errno != 0 {
		return errno
	}
	return nil
}

// Remount undoes Fail. The server must be down.
func (d *Disk) Remount() error {
	if err := d.unmount(); err != nil {
		return err
	}
	return d.mount()
}

// Hang makes every write and sync wait, until Resume. A process that waits so cannot be killed.
func (d *Disk) Hang() error {
	d.hung = true
	return run("fsfreeze", "--freeze", d.root)
}

// Resume undoes Hang, if the disk hangs.
func (d *Disk) Resume() error {
	if !d.hung {
		return nil
	}
	d.hung = false
	return run("fsfreeze", "--unfreeze", d.root)
}

// Lock takes a lock on each file whose name matches, as any process that can read them may. The
// server must be down.
func (d *Disk) Lock(pattern string) (locked []*os.File, err error) {
	for _, path := range d.Files(pattern) {
		file, err := os.Open(path)
		if err != nil {
			return locked, err
		}
		locked = append(locked, file)
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			return locked, err
		}
	}
	return locked, nil
}

// Files returns the paths of the files whose names match, in order.
func (d *Disk) Files(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(d.data(), pattern)) // only a bad pattern is an error
	return paths
}

// LoseWrites puts blocks of a blob that has since been deleted in the same places of a newer one, as
// lost writes leave them when the file system reuses the space. The older blob is from the copy. It
// takes the two that begin most alike, or else the largest of one size, and returns how many blocks it changed.
func (d *Disk) LoseWrites(random *rand.Rand) (changed int, err error) {
	const block = 4096
	var name string
	var before []byte
	shared, older := -1, blobsOnlyIn(d.backup(), d.data())
	for newName, now := range blobsOnlyIn(d.data(), d.backup()) {
		for _, old := range older {
			at := 0
			for len(old) == len(now) && at+block <= len(now) && bytes.Equal(now[at:at+block], old[at:at+block]) {
				at += block
			}
			if len(old) == len(now) && at+block <= len(now) && (at > shared || at == shared && len(old) > len(before)) {
				name, before, shared = newName, old, at
			}
		}
	}
	if before == nil {
		return 0, nil
	}
	file, err := os.OpenFile(filepath.Join(d.data(), name), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) { // a running server removed it
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	for at := shared; at+block <= len(before); at += block * (1 + random.Intn(8)) {
		if _, err := file.WriteAt(before[at:at+block], int64(at)); err != nil {
			return changed, err
		}
		changed++
	}
	return changed, file.Sync()
}

// blobsOnlyIn reads the blobs that one directory has and another lacks.
func blobsOnlyIn(dir, other string) map[string][]byte {
	blobs := map[string][]byte{}
	paths, _ := filepath.Glob(filepath.Join(dir, "blob-*")) // only a bad pattern is an error
	for _, path := range paths {
		if _, err := os.Stat(filepath.Join(other, filepath.Base(path))); err != nil {
			blobs[filepath.Base(path)], _ = os.ReadFile(path) // empty, if a running server removed it
		}
	}
	return blobs
}
