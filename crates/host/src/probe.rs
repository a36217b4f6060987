#![allow(missing_docs, clippy::all)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;
pub struct H(pub [AtomicU64; 128], pub AtomicU64);
static ALL: Mutex<Vec<(&'static str, &'static H)>> = Mutex::new(Vec::new());
static DUMP: LazyLock<()> = LazyLock::new(|| { std::thread::spawn(|| loop {
    std::thread::sleep(Duration::from_millis(250));
    let Ok(dir) = std::env::var("PROBE_DIR") else { return };
    let mut s = String::new();
    for (n, h) in ALL.lock().unwrap().iter() {
        s += &format!("{n} {}", h.1.load(Relaxed));
        for b in &h.0 { s += &format!(" {}", b.load(Relaxed)); }
        s.push('\n');
    }
    let p = format!("{dir}/{}", std::process::id());
    let _ = std::fs::write(format!("{p}.t"), s);
    let _ = std::fs::rename(format!("{p}.t"), format!("{p}.h"));
}); });
pub fn new(n: &'static str) -> &'static H {
    *DUMP;
    let h = Box::leak(Box::new(H(std::array::from_fn(|_| AtomicU64::new(0)), AtomicU64::new(0))));
    ALL.lock().unwrap().push((n, h)); h
}
impl H { pub fn add(&self, d: Duration) {
    let us = d.as_nanos() as f32 / 1000.0;
    self.0[((us.max(1.0).log2() * 4.0) as usize).min(127)].fetch_add(1, Relaxed);
    self.1.fetch_add(d.as_nanos() as u64, Relaxed);
} }
#[macro_export] macro_rules! probe { ($n:expr, $d:expr) => {{
    static P: std::sync::LazyLock<&'static $crate::probe::H> = std::sync::LazyLock::new(|| $crate::probe::new($n));
    P.add($d) }} }
#[macro_export] macro_rules! knob { ($n:expr, $d:expr) => {{
    static P: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var($n).ok().and_then(|v| v.parse().ok()).unwrap_or($d));
    *P }} }
