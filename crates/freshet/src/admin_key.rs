//! Which key may do everything on a server. A client's key does not become one by being left in a shell.

use anyhow::{Result, ensure};

/// The tools take their key from this variable.
const CLIENTS_VARIABLE: &str = "FRESHET_API_KEY";

/// The key that was `stated` as the admin's. The clients' variable stands in for it only where there is no key
/// file, and so no tenant. Beside one it is refused: to ignore it would lock out an operator who meant it.
pub fn choose(stated: Option<String>, has_key_file: bool) -> Result<Option<String>> {
    if stated.is_some() {
        return Ok(stated);
    }
    let clients_key = std::env::var(CLIENTS_VARIABLE).ok();
    ensure!(
        clients_key.is_none() || !has_key_file,
        "{CLIENTS_VARIABLE} is set beside a key file, and may hold a client's key. Unset it or, if \
         that key may do everything, give it as FRESHET_ADMIN_KEY"
    );
    Ok(clients_key)
}
