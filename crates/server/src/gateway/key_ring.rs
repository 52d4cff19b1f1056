//! A server's API keys, which follow their file while it runs.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use trellis_search::{KeyTag, KeyTags};
use trellis_security::{Key, Keys};

/// A change is taken up once two looks in a row have seen it, so that a file that is half written is not.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How many keys a server has now.
#[derive(Clone, Default)]
pub struct KeyCount(Arc<AtomicUsize>);

impl KeyCount {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl From<usize> for KeyCount {
    fn from(count: usize) -> Self {
        Self(Arc::new(count.into()))
    }
}

/// It is empty only if the server was given no file.
#[derive(Default)]
pub struct KeyRing {
    keys: ArcSwap<Keys>,
    pub tags: KeyTags,
    pub count: KeyCount,
}

impl KeyRing {
    pub fn start(given: Option<(Keys, PathBuf)>) -> std::io::Result<Arc<Self>> {
        let ring = Arc::new(Self::default());
        if let Some((keys, file)) = given {
            ring.set(keys);
            let weak = Arc::downgrade(&ring);
            std::thread::Builder::new().name("keys".into()).spawn(move || follow(&weak, &file))?;
        }
        Ok(ring)
    }

    pub fn is_empty(&self) -> bool {
        self.count.get() == 0
    }

    pub fn find(&self, shown: &[u8]) -> Option<(Arc<Key>, KeyTag)> {
        self.keys.load().find(shown).map(|(key, tag)| (key.clone(), self.tags.known(KeyTag(*tag))))
    }

    /// The name of the key whose calls have this tag. If two keys happen to share it, both are named.
    pub fn name_of(&self, tag: KeyTag) -> String {
        let keys = self.keys.load();
        let own = keys.iter().filter(|(_, own)| self.tags.known(KeyTag(*own)) == tag);
        Vec::from_iter(own.map(|(key, _)| key.name())).join("|")
    }

    pub fn all(&self) -> Arc<Keys> {
        self.keys.load_full()
    }

    fn set(&self, keys: Keys) {
        self.tags.set(keys.iter().map(|&(_, tag)| KeyTag(tag)));
        self.count.0.store(keys.iter().len(), Relaxed);
        self.keys.store(keys.into());
    }
}

fn follow(ring: &Weak<KeyRing>, file: &Path) {
    let (mut last_seen, mut taken) = (None, None);
    while let Some(ring) = ring.upgrade() {
        let seen = std::fs::read_to_string(file).map_err(|error| error.to_string());
        if last_seen.replace(seen.clone()).as_ref() == Some(&seen) && taken.as_ref() != Some(&seen)
        {
            let is_first = taken.replace(seen.clone()).is_none();
            match seen.and_then(|text| {
                ring.all().followed_by(&text).map_err(|error| format!("{error:#}"))
            }) {
                Ok(keys) if is_first => ring.set(keys),
                Ok(keys) => {
                    tracing::info!(count = keys.iter().len(), "the API keys have changed");
                    ring.set(keys);
                }
                Err(why) => tracing::error!(
                    "the API keys stay as they were, since {} is unusable: {why}",
                    file.display()
                ),
            }
        }
        drop(ring);
        std::thread::sleep(LOOK_EVERY);
    }
}
