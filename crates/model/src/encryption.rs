//! Customer-managed keys. The store does all the encrypting, and Freshet only tells it the key's name.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Error, refuse};

/// AWS allows this much for a key's id. Both a name and a context travel in headers.
const MAX_BYTES: usize = 2048;

/// What a namespace's objects are encrypted under. `None` stands for the bucket's default.
pub type Encryption = Option<Arc<CustomerKey>>;

/// A key in the key service of the bucket's provider.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CustomerKey {
    /// An ARN on AWS, a resource name on Google, and an encryption scope on Azure.
    pub name: String,
    /// AWS's encryption context, as a JSON object whose members are in order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub context: Option<String>,
}

impl CustomerKey {
    /// Checks only the form. Whether there is such a key is for the store to say.
    pub fn new(name: String, context: Option<String>) -> Result<Arc<Self>, Error> {
        if !(1..=MAX_BYTES).contains(&name.len()) || !name.bytes().all(|it| it.is_ascii_graphic()) {
            refuse!("`key_name` must be 1 to {MAX_BYTES} ASCII characters, with no spaces");
        }
        if context.as_ref().is_some_and(|context| context.len() > MAX_BYTES) {
            refuse!("`encryption_context` may take at most {MAX_BYTES} bytes");
        }
        Ok(Arc::new(Self { name, context }))
    }
}
