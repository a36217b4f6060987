//! How rows are divided among namespaces. Namespace 0 is the largest, and is called the hot one.

/// Sizes that fall as a power of the rank, start at `largest` and add up to about `rows`.
/// Every namespace has at least one row.
pub fn heavy_tailed(namespaces: usize, rows: u64, largest: u64) -> Vec<u32> {
    let sizes = |exponent: f64| {
        (1..=namespaces)
            .map(move |rank| (largest as f64 * (rank as f64).powf(-exponent)).round().max(1.0))
    };
    let (mut flatter, mut steeper) = (0.0, 16.0);
    for _ in 0..40 {
        let middle = f64::midpoint(flatter, steeper);
        if sizes(middle).sum::<f64>() >= rows as f64 {
            flatter = middle;
        } else {
            steeper = middle;
        }
    }
    sizes(flatter).map(|size| size as u32).collect()
}
