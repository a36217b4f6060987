//! Which vector a text or some examples search, given the vectors of the query's namespaces.
//!
//! Across namespaces a name may repeat among those, and one embedding may have several names. Two models' vectors are
//! never compared.

use freshet_model::request::excerpt;
use freshet_model::{Error, VectorAttribute, embeddings_of, refuse};

/// What a query that named a text or a vector goes on to search.
#[derive(Clone, Debug)]
pub struct Target {
    /// That of any one of the namespaces.
    pub vector: VectorAttribute,
    /// The text, if the query named that.
    text: Option<String>,
    /// Whether only the text says what to search, since the namespaces name its embedding differently.
    pub has_many_names: bool,
}

impl Target {
    /// Checks that `vector`, which was chosen among `all` for the attribute `name`, is right for every namespace.
    /// The client may have named a `model`.
    pub(crate) fn new(
        all: &[VectorAttribute],
        (name, model): (&str, Option<&str>),
        vector: &VectorAttribute,
    ) -> Result<Self, Error> {
        let text = (vector.name != name).then(|| name.to_owned());
        let rank = |it: &VectorAttribute| it.embedding.as_ref().map(|it| it.rank);
        let mut firsts = embeddings_of(all, name).into_iter().filter(|it| rank(it) == rank(vector));
        if model.is_none() && firsts.any(|it| it.model() != vector.model()) {
            refuse!(
                "the schemas clash: the namespaces differ in the model of `{}`, or of what else `{}` \
                 stands for: name a `model` in `Embed`",
                vector.name,
                excerpt(name)
            );
        }
        let is_alike = |it: &VectorAttribute| it.embeds(name) && it.model() == vector.model();
        let has_many_names =
            text.is_some() && all.iter().any(|it| is_alike(it) != (it.name == vector.name));
        Ok(Self { vector: vector.clone(), text, has_many_names })
    }

    /// What the query is to name. An older build knows only the vector's name.
    pub(crate) fn name(&self) -> &str {
        self.text.as_deref().filter(|_| self.has_many_names).unwrap_or(&self.vector.name)
    }

    /// For a search by stored vectors: the model that each namespace must still have, if all have one now.
    pub(crate) fn model_of_rows(&self, all: &[VectorAttribute]) -> Result<Option<&str>, Error> {
        if self.text.is_some() {
            return Ok(self.vector.model());
        }
        let namesakes = all.iter().filter(|it| it.name == self.vector.name);
        let mut makers = namesakes.clone().filter_map(VectorAttribute::made_by);
        if makers.next().is_some_and(|first| makers.any(|it| it != first)) {
            let name = &self.vector.name;
            refuse!("the schemas clash: the namespaces differ in the model of `{name}`");
        }
        Ok(self.vector.model().filter(|_| namesakes.clone().all(|it| it.model().is_some())))
    }

    /// The name of the vector that can be compared with it, among those of an example's `own` namespace.
    pub fn name_among<'a>(&'a self, own: &'a [VectorAttribute]) -> Result<&'a str, Error> {
        let Self { vector, text, .. } = self;
        let embedded = text.iter().flat_map(|text| embeddings_of(own, text));
        let alike = embedded.into_iter().find(|it| it.model() == vector.model());
        let Some(found) = alike.or_else(|| own.iter().find(|it| it.name == vector.name)) else {
            return Ok(&vector.name);
        };
        match found.made_by().zip(vector.made_by()) {
            Some((theirs, ours)) if theirs != ours => refuse!(
                "`like`: an example's `{}` is of the model `{theirs}`, which cannot be compared with `{ours}`",
                found.name
            ),
            _ => Ok(&found.name),
        }
    }
}
